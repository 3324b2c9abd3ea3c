// A server's secrets of all generations, and the phase of their rotation.
//
// A rotation stages a generation, activates it, and retires the previous one. Servers accept a
// staged generation before any of them uses it, so they may be one step apart.
#pragma once

#include <memory>

#include "wire/credentials.h"
#include "wire/trusted_keys.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t max_generation_count = 256;

struct KeyGeneration {
  Key256 secret{};
  KeyCertificate certificate;          // Generation 0 has no signature.
  std::optional<Key256> signing_seed;  // Only origins have it, until the generation is retired.
  // The previous generation's content secret, encrypted with this one's, which derives from
  // signing_seed. Unset in generations from 0.3.0 or earlier, whose content secret is `secret`.
  std::optional<Key256> content_link;
  std::optional<Key256> enrolment_public_key;  // Unset: no fog token is renewed.
  // Only in generation 0 of a secret that has replaced another. Unset: it is `secret`.
  std::optional<Key256> viewer_id_secret;
};

struct KeyPhase {
  Generation active = 0;          // Signs, encrypts, and issues credentials.
  Generation first_accepted = 0;  // Earlier leases, server tokens and signatures are refused.
  Generation first_fog = 0;       // Earlier fog tokens are refused.
};

class KeyRing {
 public:
  // Sets each certificate's server_public_key. Throws std::invalid_argument if a signature is
  // wrong, or if `phase` names a generation that is absent.
  explicit KeyRing(std::vector<KeyGeneration> generations, KeyPhase phase = {});

  // Requires the signing seed of the newest generation.
  [[nodiscard]] KeyRing stage_generation(
      const Key256& secret, const Key256& signing_seed,
      const std::optional<Key256>& enrolment_public_key = {}) const;
  [[nodiscard]] KeyRing activate_generation() const;
  [[nodiscard]] KeyRing retire_generations() const;
  [[nodiscard]] KeyRing retire_fog_tokens() const;
  // The ring of a server that is no origin.
  [[nodiscard]] KeyRing remove_signing_seeds() const;
  // True if zero or more steps of rotations lead from `earlier` to this ring.
  [[nodiscard]] bool is_successor_of(const KeyRing& earlier) const;

  // Each step increases it. It is 0 before the first rotation.
  [[nodiscard]] std::uint32_t get_version() const {
    return get_newest_generation() + phase_.active + phase_.first_accepted + phase_.first_fog;
  }
  // A hash of the version and the newest public keys, which a double holds exactly.
  [[nodiscard]] std::uint64_t compute_digest() const;
  [[nodiscard]] const KeyPhase& get_phase() const { return phase_; }
  [[nodiscard]] Generation get_newest_generation() const {
    return static_cast<Generation>(generations_.size() - 1);
  }
  [[nodiscard]] std::span<const KeyGeneration> get_generations() const { return generations_; }
  [[nodiscard]] std::span<const KeyGeneration> get_accepted_generations() const {
    return get_generations().subspan(phase_.first_accepted);
  }
  [[nodiscard]] std::span<const KeyGeneration> get_fog_generations() const {
    return get_generations().subspan(phase_.first_fog);
  }
  [[nodiscard]] const KeyGeneration& get_active() const { return generations_[phase_.active]; }
  [[nodiscard]] const Key256& get_secret() const { return get_active().secret; }
  // The generation of `key_id`, or the newest if the ring lacks that one.
  [[nodiscard]] const KeyGeneration& get_chunk_generation(std::uint32_t key_id) const;
  [[nodiscard]] std::vector<Key256> list_origin_keys() const;

  // Throws std::logic_error unless the ring has the signing seed of the generation of `key_id`, or
  // of a later one.
  [[nodiscard]] ContentKey derive_content_key(TrackId track_id, std::uint32_t key_id) const;
  [[nodiscard]] const Key256& get_viewer_id_secret() const;
  // It is the same in all generations.
  [[nodiscard]] std::uint64_t derive_viewer_id(std::string_view subject) const;
  // Like the function of credentials.h, for a lease of any accepted generation.
  [[nodiscard]] std::optional<Lease> open_lease(ByteView bytes) const;
  // True if `bytes` proves the admission of `viewer_id` at `wall_time`.
  [[nodiscard]] bool verify_lease(std::uint64_t viewer_id, ByteView bytes,
                                  Duration wall_time) const;
  // For a client that trusts `base_generation`. It has at most `max_count` certificates.
  [[nodiscard]] KeyUpdate make_update(Generation base_generation, std::size_t max_count) const;

 private:
  [[nodiscard]] Key256 derive_content_secret(Generation generation) const;

  std::vector<KeyGeneration> generations_;
  KeyPhase phase_;
};

// A ring of one generation.
[[nodiscard]] std::shared_ptr<KeyRing> make_key_ring(const Key256& secret,
                                                     const Key256& signing_seed = {});

}  // namespace fogrelay::inline wire
