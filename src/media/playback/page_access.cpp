#include "media/playback/page_access.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/address_scope.h"
#include "base/host_port.h"
#include "base/printable_text.h"

namespace fogrelay::playback {
namespace {

// Returns the text between "://" and the port. An IPv6 address keeps its brackets. Boost.URL 1.81
// would end the host of http://127.0.0.1.example.com after its fourth number.
std::string get_host(const std::string& origin) {
  const std::size_t scheme_size = origin.find("://");
  if (scheme_size == std::string::npos) return "";
  const std::string authority = origin.substr(scheme_size + 3);
  return authority.ends_with(']') ? authority : authority.substr(0, authority.rfind(':'));
}

std::optional<Address> parse_host_address(const std::string& host) {
  return parse_address(host + ":1");
}

bool is_loopback_host(const std::string& host) {
  const std::optional<Address> address = parse_host_address(host);
  return address ? is_loopback_address(*address)
                 : host == "localhost" || host.ends_with(".localhost");
}

// True if anyone could register `host`, and resolve it first to a page and then to this server.
bool is_public_name(const std::string& host) {
  constexpr std::array reserved_suffixes{".localhost", ".local", ".home.arpa", ".internal",
                                         ".test"};
  return !parse_host_address(host) && host.find('.') != std::string::npos &&
         std::ranges::none_of(reserved_suffixes,
                              [&](const char* suffix) { return host.ends_with(suffix); });
}

}  // namespace

std::string check_allowed_origin(const std::string& text) {
  if (text == "*" || text == "null" ||
      (parse_host_port(get_host(text) + ":1") && std::ranges::count(text, '/') == 2))
    return "";
  return fmt::format(
      "expected *, null or an origin without a path, such as https://www.example.com, not {}",
      make_printable(text));
}

std::optional<http::HttpResponse> find_page_refusal(
    const http::HttpRequest& request, const std::vector<std::string>& allowed_origins) {
  const auto is_listed = [&](const std::string& origin) {
    return std::ranges::any_of(allowed_origins, [&](const std::string& allowed_origin) {
      return allowed_origin == "*" || boost::to_lower_copy(allowed_origin) == origin;
    });
  };
  const auto refuse_origin = [](const std::string& origin) {
    return http::HttpResponse{
        .status = 403,
        .body = fmt::format("to allow this page, start fogrelay play with --allow-origin {}\n",
                            make_printable(origin))};
  };
  const std::string own_origin =
      "http://" + boost::to_lower_copy(request.get_header("host").value_or(""));
  // With DNS rebinding, a foreign page has the server's own origin, and sends no Origin header.
  // An HTTPS proxy can keep the Host header.
  const std::string proxy_origin = "https" + own_origin.substr(own_origin.find(':'));
  if (is_public_name(get_host(own_origin)) && !is_listed(own_origin) && !is_listed(proxy_origin))
    return refuse_origin(own_origin);
  const std::string origin = request.get_header("origin").value_or(own_origin);
  if (origin == own_origin || is_loopback_host(get_host(origin)) || is_listed(origin))
    return std::nullopt;
  return refuse_origin(origin);
}

}  // namespace fogrelay::playback
