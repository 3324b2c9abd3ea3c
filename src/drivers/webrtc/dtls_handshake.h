// The server's side of one DTLS-SRTP handshake (RFC 6347, 5764 and 7627) with one set of
// parameters: DTLS 1.2, X25519 and ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256.
#pragma once

#include <nettle/sha2.h>

#include <bitset>

#include "drivers/webrtc/client_hello.h"
#include "drivers/webrtc/srtp_sender.h"

namespace fogrelay::webrtc {

inline constexpr std::size_t max_hello_flight_size = 520;

struct DtlsSession {
  RecordCipher cipher;
  SrtpProfile srtp_profile{};
  SrtpMasterKey srtp_key;
  Bytes last_flight;  // ChangeCipherSpec and Finished.
};

// An X25519 key pair, which many handshakes may share.
struct ExchangeKey {
  [[nodiscard]] static ExchangeKey generate_key();

  Key256 secret_key{};
  Key256 public_key{};
};

class DtlsHandshake {
 public:
  // Takes a few microseconds. Returns nullopt if `hello` does not offer the parameters.
  [[nodiscard]] static std::optional<DtlsHandshake> answer_hello(const HelloFragment& hello,
                                                                 const ExchangeKey& key,
                                                                 bool prefers_gcm);

  // The datagram from ServerHello to ServerHelloDone.
  [[nodiscard]] ByteView get_hello_flight() const { return hello_flight_; }
  // Keeps the client's ClientKeyExchange and Finished, and ignores other records.
  void add_record(const DtlsRecord& record);
  [[nodiscard]] bool has_client_flight() const {
    return received_key_bytes_.all() && !finished_body_.empty();
  }
  // Waits for both messages again, since either may have been forged.
  void discard_client_flight() {
    received_key_bytes_.reset();
    finished_body_.clear();
  }
  // Requires has_client_flight(). Takes one scalar multiplication. Returns nullopt if the client's
  // key or its Finished is invalid.
  [[nodiscard]] std::optional<DtlsSession> finish_handshake() const;

 private:
  static constexpr std::size_t key_exchange_size = 1 + sizeof(Key256);

  DtlsHandshake() = default;
  void add_key_fragments(ByteView fragments);

  Key256 secret_key_{};
  Key256 client_random_{};
  Key256 server_random_{};
  SrtpProfile srtp_profile_{};
  sha256_ctx transcript_{};
  std::uint64_t hello_record_number_ =
      0;  // These two are the ClientHello's, and the ServerHello's.
  std::uint16_t hello_message_number_ = 0;
  Bytes hello_flight_;
  std::array<std::uint8_t, key_exchange_size> client_key_exchange_{};  // The message's body.
  std::bitset<key_exchange_size> received_key_bytes_;
  std::uint64_t finished_record_number_ = 0;
  Bytes finished_body_;  // Encrypted.
};

}  // namespace fogrelay::webrtc
