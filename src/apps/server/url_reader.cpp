#include "apps/server/url_reader.h"

#include <curl/curl.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/url/parse.hpp>
#include <boost/url/url_view.hpp>
#include <regex>

namespace fogrelay::server {
namespace {

constexpr long timeout_ms = 3000;

struct ResponseBody {
  std::string text;
  std::size_t max_size = 0;
};

std::size_t append_body(char* data, std::size_t /*unit_size*/, std::size_t size, void* context) {
  auto& body = *static_cast<ResponseBody*>(context);
  if (body.text.size() + size > body.max_size) return 0;
  body.text.append(data, size);
  return size;
}

}  // namespace

bool is_trustworthy_url(const std::string& url) {
  const auto parsed = boost::urls::parse_uri(url);
  if (!parsed || parsed->encoded_host().empty()) return false;
  // Boost.URL 1.81 ends the host of http://127.0.0.1.example.com after its fourth number.
  const std::regex loopback_pattern{R"(http://(localhost|127\.0\.0\.1|\[::1\])(:\d+)?([/?].*)?)"};
  return url.starts_with("https://") || std::regex_match(url, loopback_pattern);
}

std::string read_url(const std::string& url, const std::optional<std::filesystem::path>& ca_path,
                     std::size_t max_size) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request{curl_easy_init(),
                                                                    curl_easy_cleanup};
  ResponseBody body{.max_size = max_size};
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_USERAGENT, "fogrelay");
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, timeout_ms);
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_FOLLOWLOCATION, 1L);
  curl_easy_setopt(request.get(), CURLOPT_MAXREDIRS, 3L);
  curl_easy_setopt(request.get(), CURLOPT_REDIR_PROTOCOLS_STR, "https");
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &body);
  if (url.starts_with("http://")) curl_easy_setopt(request.get(), CURLOPT_NOPROXY, "*");
  if (ca_path) {
    curl_easy_setopt(request.get(), CURLOPT_CAINFO, ca_path->c_str());
    curl_easy_setopt(request.get(), CURLOPT_CAPATH, nullptr);
  }
  const CURLcode result = curl_easy_perform(request.get());
  if (result == CURLE_WRITE_ERROR) {
    throw std::runtime_error(fmt::format("the response exceeds {} bytes", max_size));
  }
  if (result != CURLE_OK) throw std::runtime_error(curl_easy_strerror(result));
  long status_code = 0;
  curl_easy_getinfo(request.get(), CURLINFO_RESPONSE_CODE, &status_code);
  if (status_code == 200) return std::move(body.text);
  curl_off_t retry_after_seconds = 0;
  curl_easy_getinfo(request.get(), CURLINFO_RETRY_AFTER, &retry_after_seconds);
  throw HttpStatusError(fmt::format("HTTP status {}", status_code),
                        std::clamp<curl_off_t>(retry_after_seconds, 0, 3600) * 1s);
}

}  // namespace fogrelay::server
