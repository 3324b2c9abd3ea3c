#include "media/source_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <stdexcept>

namespace fogrelay {
namespace {

// Removes and returns the text before the first of `delimiters`.
std::string_view take_prefix(std::string_view& text, std::string_view delimiters) {
  const std::string_view prefix = text.substr(0, text.find_first_of(delimiters));
  text.remove_prefix(prefix.size());
  return prefix;
}

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(),
                         [](unsigned char character) { return std::tolower(character); });
  return result;
}

}  // namespace

std::optional<Address> parse_listen_address(std::string_view authority) {
  std::string text = to_lower_case(authority.substr(authority.starts_with('@') ? 1 : 0));
  if (text.starts_with("localhost:")) {
    text.replace(0, text.find(':'), "127.0.0.1");
  } else if (text.starts_with(':')) {
    text.insert(0, "0.0.0.0");
  }
  return parse_address(text);
}

std::optional<SourceUrl> parse_source_url(std::string_view source) {
  const std::size_t scheme_size = source.find("://");
  if (scheme_size == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string scheme = to_lower_case(source.substr(0, scheme_size));
  std::string_view remaining = source.substr(scheme_size + 3);
  const std::string_view authority = take_prefix(remaining, "/?");
  const std::string_view path = take_prefix(remaining, "?");
  const auto create_error = [&](std::string_view reason) {
    return std::runtime_error(
        fmt::format("input {}://{} is invalid: {}", scheme, authority, reason));
  };

  static const std::map<std::string, SourceProtocol> protocols = {
      {"udp", SourceProtocol::udp}, {"srt", SourceProtocol::srt}, {"rtmp", SourceProtocol::rtmp}};
  if (!protocols.contains(scheme)) {
    throw create_error("the scheme must be udp, srt or rtmp");
  }
  const auto address = parse_listen_address(authority);
  if (!address || address->port == 0) {
    throw create_error("expected an IP address and a port from 1 to 65535, such as 127.0.0.1:9000");
  }
  SourceUrl url{.protocol = protocols.at(scheme), .address = *address};
  if (path.size() > 1) {
    if (url.protocol != SourceProtocol::rtmp) {
      throw create_error("only an rtmp URL can have a path");
    }
    url.rtmp_path = path;
  }
  while (remaining.size() > 1) {
    remaining.remove_prefix(1);
    std::string_view value = take_prefix(remaining, "&");
    const std::string name = to_lower_case(take_prefix(value, "="));
    const bool is_srt = url.protocol == SourceProtocol::srt;
    if (is_srt && name == "passphrase" && value.size() > 1) {
      url.srt_passphrase = value.substr(1);
    } else if (!is_srt || name != "mode" || to_lower_case(value) != "=listener") {
      throw create_error(fmt::format(
          "parameter \"{}\" is unsupported; srt accepts passphrase=TEXT and mode=listener", name));
    }
  }
  return url;
}

}  // namespace fogrelay
