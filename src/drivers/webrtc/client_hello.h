// The format of DTLS handshake messages: the ClientHello, its reassembly, and the stateless cookie
// exchange of RFC 6347.
#pragma once

#include "drivers/webrtc/dtls_record.h"
#include "drivers/webrtc/srtp_sender.h"

namespace fogrelay::webrtc {

inline constexpr std::size_t max_client_hello_size = 4096;
inline constexpr std::size_t message_header_size = 12;
// The only parameters that a node accepts.
inline constexpr std::uint16_t cipher_suite = 0xcca9;  // ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256.
inline constexpr std::uint16_t x25519_group = 29;

enum class MessageType : std::uint8_t {
  client_hello = 1,
  server_hello = 2,
  hello_verify_request = 3,
  certificate = 11,
  server_key_exchange = 12,
  server_hello_done = 14,
  client_key_exchange = 16,
  finished = 20,
};

enum class ExtensionType : std::uint16_t {
  supported_groups = 10,
  use_srtp = 14,
  extended_master_secret = 23,
  renegotiation_info = 0xff01,
};

struct HelloFragment {
  std::uint64_t record_number = 0;
  std::uint16_t message_number = 0;
  std::size_t message_size = 0;
  std::size_t offset = 0;
  ByteView bytes;                  // These two reference the record.
  std::optional<ByteView> cookie;  // Set in the first fragment, where it may be empty.
};

struct ClientHello {
  Key256 random{};
  bool has_renegotiation_info = false;
  bool offers_gcm = false;  // Beside SrtpProfile::aes_cm_hmac_sha1, which every browser must offer.
};

// Appends `value` after its size, which takes `length_size` bytes.
void append_vector(Bytes& destination, std::size_t length_size, ByteView value);
// Returns an unfragmented message with its header.
[[nodiscard]] Bytes write_message(MessageType type, std::uint16_t message_number, ByteView body);

// Returns nullopt unless `record` holds a valid fragment of a ClientHello.
[[nodiscard]] std::optional<HelloFragment> parse_hello_fragment(const DtlsRecord& record);
// Returns nullopt unless `body` is a whole ClientHello that offers the node's parameters and the
// extended master secret.
[[nodiscard]] std::optional<ClientHello> parse_client_hello(ByteView body);
// Returns the datagram that asks the sender of `fragment` to repeat its hello with `cookie`.
[[nodiscard]] Bytes write_hello_verify_request(const HelloFragment& fragment, ByteView cookie);

class HelloAssembler {
 public:
  explicit HelloAssembler(std::uint16_t message_number) : message_number_(message_number) {}

  // Returns the whole ClientHello, which references *this, if `fragment` completes it. Ignores a
  // fragment that would leave a gap, since the client repeats them all.
  [[nodiscard]] std::optional<HelloFragment> add_fragment(const HelloFragment& fragment);

 private:
  std::uint16_t message_number_;
  Bytes message_;
};

}  // namespace fogrelay::webrtc
