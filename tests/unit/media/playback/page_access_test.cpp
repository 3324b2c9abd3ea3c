#include "media/playback/page_access.h"

#include <gtest/gtest.h>

namespace fogrelay::playback {
namespace {

bool is_allowed(const std::string& host, const std::string& origin,
                const std::vector<std::string>& allowed_origins = {}) {
  http::HttpRequest request;
  request.headers["host"] = host;
  if (!origin.empty()) request.headers["origin"] = origin;
  return !find_page_refusal(request, allowed_origins);
}

TEST(PageAccessTest, AllowsPlainClientsAndPagesOnLoopbackOrOfTheServer) {
  for (const char* host : {"127.0.0.1:8080", "[::1]:8080", "box", "box.local:80", "10.0.0.2", ""})
    EXPECT_TRUE(is_allowed(host, "")) << host;
  for (const char* origin : {"http://localhost:3000", "https://127.0.0.2", "http://[::1]:81",
                             "http://app.localhost", "http://10.0.0.2:8080"})
    EXPECT_TRUE(is_allowed("10.0.0.2:8080", origin)) << origin;
}

TEST(PageAccessTest, RefusesOtherPagesUnlessTheyAreListed) {
  for (const char* origin : {"https://www.example.com", "null", "http://localhost.example.com",
                             "http://127.0.0.1.example.com", "http://10.0.0.2"}) {
    EXPECT_FALSE(is_allowed("127.0.0.1:8080", origin, {"https://example.com"})) << origin;
    EXPECT_TRUE(is_allowed("127.0.0.1:8080", origin, {origin})) << origin;
    EXPECT_TRUE(is_allowed("127.0.0.1:8080", origin, {"*"})) << origin;
  }
}

TEST(PageAccessTest, RefusesAPublicNameThatResolvesToTheServer) {
  EXPECT_FALSE(is_allowed("127.0.0.1.example.com:8080", ""));
  EXPECT_FALSE(is_allowed("Www.example.com:8080", ""));
  EXPECT_FALSE(is_allowed("www.example.com.:8080", "http://www.example.com.:8080"));
  EXPECT_TRUE(is_allowed("www.example.com:8080", "", {"http://www.example.com:8080"}));
}

TEST(PageAccessTest, ListedHttpsOriginAllowsItsHostName) {
  EXPECT_TRUE(is_allowed("tv.example.com", "", {"https://tv.example.com"}));
  EXPECT_FALSE(is_allowed("www.example.com", "", {"https://tv.example.com"}));
}

TEST(PageAccessTest, OriginHasNoPath) {
  for (const char* text : {"*", "null", "https://www.example.com", "http://10.0.0.2:81"})
    EXPECT_EQ(check_allowed_origin(text), "") << text;
  for (const char* text : {"www.example.com", "https://www.example.com/", "null/"})
    EXPECT_NE(check_allowed_origin(text), "") << text;
}

}  // namespace
}  // namespace fogrelay::playback
