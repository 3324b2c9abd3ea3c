// The STUN messages (RFC 8489) of an ICE-lite agent, which only answers connectivity checks.
#pragma once

#include <optional>

#include "base/address.h"

namespace fogrelay::webrtc {

// Every node has this one. See journal/browser-transport.md.
inline constexpr std::string_view ice_password = "fogrelayfogrelayfogrelay";

using TransactionId = std::array<std::uint8_t, 12>;

struct BindingRequest {
  TransactionId transaction_id{};
  std::string_view username;  // References the datagram.
};

// Returns nullopt unless `datagram` is a Binding request with a MESSAGE-INTEGRITY under `password`.
[[nodiscard]] std::optional<BindingRequest> parse_binding_request(ByteView datagram,
                                                                  std::string_view password);

// A check of the controlled agent, from which a browser learns the sender's address as a
// peer-reflexive candidate. It is no larger than `request`, which is the browser's own check.
[[nodiscard]] Bytes write_reverse_check(const BindingRequest& request,
                                        std::string_view browser_password);

enum class StunType : std::uint16_t { request = 0x0001, success = 0x0101, error = 0x0111 };

class StunWriter {
 public:
  StunWriter(StunType type, const TransactionId& transaction_id);

  void add_attribute(std::uint16_t type, ByteView value, std::uint8_t padding = 0);
  void add_mapped_address(const Address& address);
  void add_error_code(std::uint16_t code);
  // Appends MESSAGE-INTEGRITY and FINGERPRINT. The result is valid as long as *this.
  [[nodiscard]] ByteView finish_message(std::string_view password);

 private:
  Bytes bytes_;
};

}  // namespace fogrelay::webrtc
