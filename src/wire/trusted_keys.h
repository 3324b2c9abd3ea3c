// The public keys that a fog node or a player trusts, and the messages that keep them current.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "wire/credentials.h"

namespace fogrelay::inline wire {

// Each rotation replaces the cluster secret and the signing key. The first keys are generation 0.
using Generation = std::uint32_t;

// The order of the members of the next three is the wire format: only append.
struct KeyCertificate {
  Key256 origin_public_key{};
  Key256 server_public_key{};
  Signature signature{};  // Of hash_certificate, by the previous generation's signing key.

  bool operator==(const KeyCertificate&) const = default;
};

// Server to fog node or player, until a KeyReport confirms `version`.
struct KeyUpdate {
  std::uint32_t version = 0;
  Generation base_generation = 0;
  Key256 base_public_key{};                  // The origin's, in base_generation.
  std::vector<KeyCertificate> certificates;  // Of the generations that follow it.
  Generation active_generation = 0;
  Generation first_accepted_generation = 0;
  Bytes sealed_fog_token;  // From seal_renewed_fog_token, if the node presented an earlier token.
};

// The answer to a KeyUpdate.
struct KeyReport {
  std::uint32_t version = 0;
  Key256 origin_public_key{};  // The newest that the client trusts.
};

// Origin to edge or packager, before a chunk: its key, the next one, and their counterparts in a
// staged generation.
struct ContentKeyGrant {
  std::vector<ContentKey> keys;
};

using KeyMessage = std::variant<KeyUpdate, KeyReport, ContentKeyGrant>;

// A key message starts with the byte 0, as no Protocol Buffers message does.
[[nodiscard]] inline bool is_key_message(ByteView bytes) { return !bytes.empty() && bytes[0] == 0; }
[[nodiscard]] Bytes encode_key_message(const KeyMessage& message);
[[nodiscard]] std::optional<KeyMessage> decode_key_message(ByteView bytes);

[[nodiscard]] Key256 hash_certificate(Generation generation, const KeyCertificate& certificate);
[[nodiscard]] bool verify_certificate(Generation generation, const KeyCertificate& certificate,
                                      const Key256& previous_public_key);

// The id of a chunk's content key also names the generation that encrypts and signs the chunk.
[[nodiscard]] Generation get_key_generation(std::uint32_t key_id);
// The id that replaces `key_id` when a later `generation` becomes active. Edges can predict it.
[[nodiscard]] std::uint32_t move_key_id(std::uint32_t key_id, Generation generation);
// `key_id` plus 1, unless its generation has run out of ids.
[[nodiscard]] std::uint32_t increment_key_id(std::uint32_t key_id);

class TrustedKeys {
 public:
  // The keys of a cluster file, whose generation the first update reveals.
  TrustedKeys(const Key256& server_public_key, const Key256& origin_public_key)
      : server_keys_{server_public_key}, origin_keys_{origin_public_key} {}

  // Adds each certificate that a trusted key has signed. No update makes an earlier key active or
  // accepted again. Returns true if update.active_generation is then the active one.
  bool apply_update(const KeyUpdate& update);

  [[nodiscard]] const Key256& get_server_key() const { return server_keys_[active_index_]; }
  [[nodiscard]] const Key256& get_origin_key() const { return origin_keys_[active_index_]; }
  // The oldest first, retired ones included.
  [[nodiscard]] std::span<const Key256> get_origin_keys() const { return origin_keys_; }
  [[nodiscard]] std::span<const Key256> get_accepted_origin_keys() const {
    return get_origin_keys().subspan(first_accepted_index_);
  }
  // The key of the generation of `key_id` if that is accepted, and otherwise the active key.
  [[nodiscard]] const Key256& get_chunk_key(std::uint32_t key_id) const;

 private:
  std::vector<Key256> server_keys_;
  std::vector<Key256> origin_keys_;
  Generation first_generation_ = 0;  // Known once there is a second key.
  std::size_t active_index_ = 0;
  std::size_t first_accepted_index_ = 0;
};

}  // namespace fogrelay::inline wire
