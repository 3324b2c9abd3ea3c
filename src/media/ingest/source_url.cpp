#include "media/ingest/source_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <stdexcept>

#include "base/host_port.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_srt_stream_id_size = 512;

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

// The following functions throw std::invalid_argument.

SourceProtocol parse_scheme(const std::string& scheme) {
  static const std::map<std::string, SourceProtocol> protocols = {{"udp", SourceProtocol::udp},
                                                                  {"rtp", SourceProtocol::udp},
                                                                  {"srt", SourceProtocol::srt},
                                                                  {"rtmp", SourceProtocol::rtmp}};
  if (!protocols.contains(scheme)) {
    throw std::invalid_argument("the scheme must be udp, rtp, srt or rtmp");
  }
  return protocols.at(scheme);
}

std::string parse_stream_key(std::string_view path, std::string_view query) {
  if (path.size() > 1) {
    if (std::ranges::count(path, '/') >= 2 && !path.ends_with('/')) {
      return fmt::format("{}{}", path.substr(path.rfind('/') + 1), query);
    }
    if (query.size() <= 1) {
      throw std::invalid_argument(
          "the path must be /APP/KEY, without a final slash; without a key, omit the path");
    }
  }
  if (query.size() > 1) {
    throw std::invalid_argument(
        "a query string must follow a stream key, as in /APP/KEY?NAME=VALUE");
  }
  return {};
}

void add_sources(std::string_view list, SourceUrl& url) {
  if (list == "any") {
    url.allows_any_source = true;
    return;
  }
  while (!list.empty()) {
    const auto address = parse_ip_address(take_prefix(list, ","));
    if (!address) {
      throw std::invalid_argument("each source, before \"@\" or in sources, must be an IP address");
    }
    url.sources.insert(*address);
    list.remove_prefix(list.empty() ? 0 : 1);
  }
}

void set_udp_parameter(const std::string& name, std::string_view value, SourceUrl& url) {
  if (name == "interface" || name == "localaddr") {
    url.multicast_interface = value;
  } else if (name == "sources") {
    add_sources(value, url);
  } else {
    throw std::invalid_argument(fmt::format(
        "parameter \"{}\" is unsupported; udp accepts interface, localaddr and sources", name));
  }
}

void set_srt_parameter(const std::string& name, std::string_view value, SourceUrl& url) {
  if (name == "passphrase") {
    url.srt_passphrase = value;
  } else if (name == "streamid") {
    url.srt_stream_id = value;
  } else if (name == "mode") {
    url.is_srt_caller = to_lower_case(value) == "caller";
    if (!url.is_srt_caller && to_lower_case(value) != "listener") {
      throw std::invalid_argument("parameter \"mode\" must be listener or caller");
    }
  } else {
    throw std::invalid_argument(fmt::format(
        "parameter \"{}\" is unsupported; srt accepts mode, passphrase and streamid", name));
  }
}

// `query` starts with its "?".
void parse_query(std::string_view query, SourceUrl& url) {
  while (query.size() > 1) {
    query.remove_prefix(1);
    std::string_view value = take_prefix(query, "&");
    const std::string name = to_lower_case(take_prefix(value, "="));
    if (value.size() <= 1) {
      throw std::invalid_argument(fmt::format("parameter \"{}\" has no value", name));
    }
    const auto set_parameter =
        url.protocol == SourceProtocol::srt ? set_srt_parameter : set_udp_parameter;
    set_parameter(name, value.substr(1), url);
  }
  if (url.srt_stream_id.size() > (url.is_srt_caller ? max_srt_stream_id_size : 0)) {
    throw std::invalid_argument(fmt::format(
        "parameter \"streamid\" needs mode=caller, and at most {} bytes", max_srt_stream_id_size));
  }
}

void parse_authority(std::string_view authority, SourceUrl& url) {
  if (url.protocol != SourceProtocol::srt && authority.find('@') != std::string_view::npos) {
    add_sources(take_prefix(authority, "@"), url);
  }
  auto address = parse_listen_address(authority);
  if (const auto name = parse_host_port(authority); name && !address && url.is_srt_caller) {
    url.host_name = name->host;
    address = Address{.port = name->port};
  }
  if (!address || address->port == 0) {
    throw std::invalid_argument(
        "expected an IP address and a port from 1 to 65535, such as 127.0.0.1:9000");
  }
  if (url.is_srt_caller && url.host_name.empty() && is_wildcard_address(*address)) {
    throw std::invalid_argument("mode=caller needs the listener's host name or IP address");
  }
  url.address = *address;
}

void validate_multicast_options(const SourceUrl& url) {
  if (!is_multicast_address(url.address)) {
    if (url.multicast_interface.empty()) return;
    throw std::invalid_argument("an interface needs a multicast group as the host");
  }
  for (const Address& source : url.sources) {
    if (source.is_ipv4() != url.address.is_ipv4()) {
      throw std::invalid_argument("a multicast source must have the IP version of its group");
    }
  }
}

// UDP has no handshake, so even on loopback a misdirected stream would become the backup encoder.
void restrict_sources(SourceUrl& url) {
  if (url.allows_any_source && !url.sources.empty()) {
    throw std::invalid_argument("sources=any cannot be combined with addresses");
  }
  if (std::ranges::any_of(url.sources, is_wildcard_address)) {
    throw std::invalid_argument("a source must be an encoder's own IP address");
  }
  if (url.allows_any_source || !url.sources.empty() || !url.rtmp_stream_key.empty()) return;
  if (!is_loopback_address(url.address)) {
    throw std::invalid_argument(fmt::format(
        "anyone who reaches it could publish; add {}?sources=PRIMARY,BACKUP with the encoders' IP "
        "addresses, or ?sources=any to accept every sender",
        url.protocol == SourceProtocol::rtmp ? "/live/KEY with a random KEY, or " : ""));
  }
  if (url.protocol == SourceProtocol::udp) {
    url.sources = {Address{url.address.ip}, Address::from_ipv4(0x7f000001, 0)};
  }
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

std::optional<Address> parse_ip_address(std::string_view text) {
  const bool needs_brackets = text.find(':') != std::string_view::npos && !text.starts_with('[');
  return parse_address(needs_brackets ? fmt::format("[{}]:0", text) : fmt::format("{}:0", text));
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
  try {
    SourceUrl url{.protocol = parse_scheme(scheme)};
    if (constexpr std::string_view prefix = "?sources=";
        url.protocol == SourceProtocol::rtmp && remaining.starts_with(prefix)) {
      add_sources(remaining.substr(prefix.size()), url);
      url.rtmp_stream_key = parse_stream_key(path, {});
    } else if (url.protocol == SourceProtocol::rtmp) {
      url.rtmp_stream_key = parse_stream_key(path, remaining);
    } else if (path.size() > 1) {
      throw std::invalid_argument("only an rtmp URL can have a path");
    } else {
      parse_query(remaining, url);
    }
    parse_authority(authority, url);
    validate_multicast_options(url);
    if (url.protocol != SourceProtocol::srt) restrict_sources(url);
    return url;
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("input {}://{} is invalid: {}", scheme,
                                         authority.substr(authority.rfind('@') + 1), error.what()));
  }
}

}  // namespace fogrelay::ingest
