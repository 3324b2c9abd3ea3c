#include "apps/config/server_addresses.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/printable_text.h"
#include "drivers/posix/address_resolver.h"

namespace fogrelay::config {

std::string validate_host_port(const config_file::ConfigTable& table, std::string_view key,
                               std::string text) {
  if (parse_host_port(text)) return text;
  table.reject_value(key, fmt::format(R"(expected a host and a port, such as "192.0.2.1:7000", )"
                                      R"("[2001:db8::1]:7000" or "a.example.com:7000", not "{}")",
                                      make_printable(text)));
}

std::optional<Address> resolve_host_port(const std::string& text) {
  if (const std::optional<Address> address = parse_address(text)) return address;
  const std::vector<Address> addresses = posix::look_up_addresses(text);
  if (addresses.empty()) return std::nullopt;
  // Every server must select the same address, whatever the order of the answer.
  return std::ranges::min(addresses, {}, [](const Address& address) {
    return std::pair{!address.is_ipv4(), address};
  });
}

std::vector<Address> read_server_addresses(const config_file::ConfigTable& table,
                                           std::string_view key) {
  std::vector<Address> addresses;
  const std::vector<std::string> texts = table.get_strings(key);
  for (const std::string& text : texts) {
    const Address placeholder = Address::from_ipv4(static_cast<std::uint32_t>(addresses.size()), 0);
    addresses.push_back(
        resolve_host_port(validate_host_port(table, key, text)).value_or(placeholder));
  }
  if (!texts.empty() && std::ranges::none_of(addresses, is_resolved))
    table.reject_value(key, fmt::format("cannot resolve {}", fmt::join(texts, ", ")));
  return addresses;
}

}  // namespace fogrelay::config
