// DTLS 1.2 records (RFC 6347), and their protection with ChaCha20-Poly1305 (RFC 7905).
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/prefetch.h"
#include "wire/channel_packet.h"

namespace fogrelay::webrtc {

enum class RecordType : std::uint8_t {
  change_cipher_spec = 20,
  alert = 21,
  handshake = 22,
  application_data = 23,
};

inline constexpr std::uint16_t dtls_1_0 = 0xfeff;
inline constexpr std::uint16_t dtls_1_2 = 0xfefd;

struct DtlsRecord {
  RecordType type{};
  std::uint16_t version = dtls_1_2;
  std::uint64_t number = 0;  // The epoch (16 bits), then the sequence number.
  ByteView body;

  [[nodiscard]] bool is_encrypted() const { return number >> 48 != 0; }
};

// Removes the first record from `datagram`. Returns nullopt if there is no whole one.
[[nodiscard]] std::optional<DtlsRecord> take_record(ByteView& datagram);
void append_record(Bytes& datagram, const DtlsRecord& record);

// For one direction.
struct RecordKey {
  Key256 key{};
  std::array<std::uint8_t, 12> initialization_vector{};
};

// Protects the records of epoch 1. Copies share the sequence number, so that each can seal on a
// thread of its own without repeating a nonce.
class RecordCipher {
 public:
  RecordCipher(const RecordKey& send_key, const RecordKey& receive_key)
      : send_key_(send_key), receive_key_(receive_key) {}

  // Writes a record to the start of `buffer`, and returns it. `buffer` must have room for it.
  ByteView write_record(RecordType type, ByteView plaintext, MutableByteView buffer);
  // Appends a record to `datagram`.
  void seal_record(RecordType type, ByteView plaintext, Bytes& datagram);
  // Returns nullopt if `record` is forged or replayed.
  [[nodiscard]] std::optional<Bytes> open_record(const DtlsRecord& record);
  void prefetch_number() const { prefetch_line(next_number_.get()); }

 private:
  RecordKey send_key_;
  RecordKey receive_key_;
  std::shared_ptr<std::atomic<std::uint64_t>> next_number_ =
      std::make_shared<std::atomic<std::uint64_t>>(std::uint64_t{1} << 48);
  ReplayWindow replay_window_;
};

}  // namespace fogrelay::webrtc
