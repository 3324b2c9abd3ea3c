#include "apps/player_host/token_file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "drivers/posix/text_file.h"

namespace fogrelay::player_host {
namespace {

class TokenFileTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }
  std::filesystem::path path = testing::TempDir() + "fogrelay-token-" + std::to_string(getpid());
};

TEST_F(TokenFileTest, ReturnsEachNewTokenOnceAndIgnoresAnUnusableFile) {
  posix::write_text_file(path, "the.first.token\n", posix::FileAccess::owner_only);
  TokenFile file{path, "the.first.token"};
  EXPECT_EQ(file.poll_token(), std::nullopt);
  std::filesystem::remove(path);
  EXPECT_EQ(file.poll_token(), std::nullopt);
  for (const std::string& text :
       {std::string{}, std::string(4097, 't'), std::string{"<html>a.b.c</html>"}}) {
    posix::write_text_file(path, text, posix::FileAccess::owner_only);
    EXPECT_EQ(file.poll_token(), std::nullopt);
  }
  posix::write_text_file(path, "the.second.token\r\n", posix::FileAccess::owner_only);
  EXPECT_EQ(file.poll_token(), "the.second.token");
  EXPECT_EQ(file.poll_token(), std::nullopt);
}

TEST_F(TokenFileTest, DoesNotBlockOnAPipe) {
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  EXPECT_EQ(TokenFile(path, "the.first.token").poll_token(), std::nullopt);
}

}  // namespace
}  // namespace fogrelay::player_host
