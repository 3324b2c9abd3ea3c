#include "drivers/http_client/http_url.h"

#include <curl/curl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <memory>

namespace fogrelay::http_client {
namespace {

// Encodes what a browser would, so that a player's request has the same target.
std::string encode_unsafe_bytes(std::string_view text) {
  std::string result;
  for (const unsigned char byte : text.substr(0, text.find('#'))) {
    const bool is_unsafe = byte <= ' ' || byte > '~' || byte == '"' || byte == '<' || byte == '>';
    result += is_unsafe ? fmt::format("%{:02X}", byte) : std::string(1, static_cast<char>(byte));
  }
  return result;
}

// Each text is resolved against the previous one.
std::optional<HttpUrl> parse_texts(std::initializer_list<std::string_view> texts) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url{curl_url(), curl_url_cleanup};
  for (const std::string_view text : texts) {
    if (curl_url_set(url.get(), CURLUPART_URL, encode_unsafe_bytes(text).c_str(), 0) != CURLUE_OK)
      return std::nullopt;
  }
  const auto get_part = [&](const std::string& prefix, CURLUPart part) {
    char* text = nullptr;
    curl_url_get(url.get(), part, &text, CURLU_NO_DEFAULT_PORT);
    std::string result = text == nullptr ? "" : prefix + text;
    curl_free(text);
    return result;
  };
  const HttpUrl result{
      boost::to_lower_copy(get_part("", CURLUPART_SCHEME) + get_part("://", CURLUPART_HOST) +
                           get_part(":", CURLUPART_PORT)),
      get_part("", CURLUPART_PATH) + get_part("?", CURLUPART_QUERY),
      !get_part("@", CURLUPART_USER).empty()};
  return has_http_scheme(result.origin) ? std::optional{result} : std::nullopt;
}

}  // namespace

std::optional<HttpUrl> parse_http_url(const std::string& text) { return parse_texts({text}); }

std::optional<HttpUrl> resolve_http_url(const HttpUrl& base, const std::string& reference) {
  return reference.empty() ? base : parse_texts({base.get_text(), reference});
}

}  // namespace fogrelay::http_client
