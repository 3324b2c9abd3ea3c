#include "wire/key_ring.h"

#include <fmt/format.h>

#include <stdexcept>

#include "wire/rehearsal.h"

namespace fogrelay::inline wire {
namespace {

Key256 derive_seed_content_secret(const Key256& signing_seed) {
  return derive_key(signing_seed, "content secret");
}

// Converts the previous content secret to KeyGeneration::content_link, or the reverse.
Key256 apply_link_cipher(const Key256& content_secret, Key256 value) {
  std::ranges::transform(value, derive_key(content_secret, "content link"), value.begin(),
                         std::bit_xor<std::uint8_t>{});
  return value;
}

KeyGeneration make_generation(const Key256& secret, const Key256& signing_seed,
                              const Key256& previous_content_secret = {}) {
  return {secret,
          {derive_origin_public_key(signing_seed), derive_server_public_key(secret)},
          signing_seed,
          apply_link_cipher(derive_seed_content_secret(signing_seed), previous_content_secret)};
}

}  // namespace

KeyRing::KeyRing(std::vector<KeyGeneration> generations, KeyPhase phase)
    : generations_(std::move(generations)), phase_(phase) {
  if (generations_.size() > max_generation_count) {
    throw std::invalid_argument(
        fmt::format("a key ring holds at most {} generations", max_generation_count));
  }
  if (phase.first_fog > phase.first_accepted || phase.first_accepted > phase.active ||
      phase.active >= generations_.size()) {
    throw std::invalid_argument(fmt::format(
        "expected first_fog_generation <= first_accepted_generation <= active_generation < {}",
        generations_.size()));
  }
  for (Generation generation = 0; generation < generations_.size(); ++generation) {
    KeyCertificate& certificate = generations_[generation].certificate;
    certificate.server_public_key = derive_server_public_key(generations_[generation].secret);
    if (generation > 0 &&
        !verify_certificate(generation, certificate,
                            generations_[generation - 1].certificate.origin_public_key)) {
      throw std::invalid_argument(
          fmt::format("generation {} is not signed by its predecessor", generation));
    }
  }
}

KeyRing KeyRing::stage_generation(const Key256& secret, const Key256& signing_seed,
                                  const std::optional<Key256>& enrolment_public_key) const {
  std::vector<KeyGeneration> generations = generations_;
  generations.push_back(
      make_generation(secret, signing_seed, derive_content_secret(get_newest_generation())));
  generations.back().enrolment_public_key = enrolment_public_key;
  KeyCertificate& certificate = generations.back().certificate;
  const Key256 digest = hash_certificate(get_newest_generation() + 1, certificate);
  certificate.signature =
      sign_message(digest, derive_signing_key(generations_.back().signing_seed.value()));
  return KeyRing{std::move(generations), phase_};
}

KeyRing KeyRing::activate_generation() const {
  return KeyRing{generations_, {get_newest_generation(), phase_.first_accepted, phase_.first_fog}};
}

KeyRing KeyRing::retire_generations() const {
  return KeyRing{generations_, {phase_.active, phase_.active, phase_.first_fog}};
}

KeyRing KeyRing::retire_fog_tokens() const {
  return KeyRing{generations_, {phase_.active, phase_.first_accepted, phase_.first_accepted}};
}

KeyRing KeyRing::remove_signing_seeds() const {
  KeyRing ring = *this;
  for (KeyGeneration& generation : ring.generations_) generation.signing_seed.reset();
  return ring;
}

bool KeyRing::is_successor_of(const KeyRing& earlier) const {
  const std::size_t count = earlier.generations_.size();
  return count <= generations_.size() &&
         std::ranges::equal(get_generations().first(count), earlier.generations_, {},
                            &KeyGeneration::certificate, &KeyGeneration::certificate) &&
         phase_.active >= earlier.phase_.active &&
         phase_.first_accepted >= earlier.phase_.first_accepted &&
         phase_.first_fog >= earlier.phase_.first_fog;
}

const KeyGeneration& KeyRing::get_chunk_generation(std::uint32_t key_id) const {
  return generations_[std::min(get_key_generation(key_id), get_newest_generation())];
}

std::vector<Key256> KeyRing::list_origin_keys() const {
  std::vector<Key256> keys;
  for (const KeyGeneration& generation : generations_) {
    keys.push_back(generation.certificate.origin_public_key);
  }
  return keys;
}

Key256 KeyRing::derive_content_secret(Generation generation) const {
  if (!generations_[generation].content_link) return generations_[generation].secret;
  const std::span<const KeyGeneration> later = get_generations().subspan(generation);
  auto holder = std::ranges::find_if(
      later, [](const KeyGeneration& keys) { return keys.signing_seed.has_value(); });
  if (holder == later.end()) throw std::logic_error("content keys require the signing seed");
  Key256 secret = derive_seed_content_secret(holder->signing_seed.value());
  for (; holder != later.begin(); --holder) {
    secret = apply_link_cipher(secret, holder->content_link.value());
  }
  return secret;
}

ContentKey KeyRing::derive_content_key(TrackId track_id, std::uint32_t key_id) const {
  const Generation generation = std::min(get_key_generation(key_id), get_newest_generation());
  return wire::derive_content_key(derive_content_secret(generation), track_id, key_id);
}

std::uint64_t KeyRing::compute_digest() const {
  const Key256 hash = hash_certificate(get_version(), generations_.back().certificate);
  return read_big_endian<std::uint64_t>(hash.data()) >> 16;
}

const Key256& KeyRing::get_viewer_id_secret() const {
  const KeyGeneration& first = generations_.front();
  return first.viewer_id_secret ? *first.viewer_id_secret : first.secret;
}

std::uint64_t KeyRing::derive_viewer_id(std::string_view subject) const {
  const std::uint64_t id = wire::derive_viewer_id(get_viewer_id_secret(), subject);
  if (subject.starts_with(rehearsal_subject_prefix))
    return rehearsal_viewer_marker << 32 | (id & UINT32_MAX);
  return is_rehearsal_viewer(id) ? ~id : id;
}

std::optional<Lease> KeyRing::open_lease(ByteView bytes) const {
  for (const KeyGeneration& generation : get_accepted_generations()) {
    if (const std::optional<Lease> lease = wire::open_lease(generation.secret, bytes)) return lease;
  }
  return std::nullopt;
}

bool KeyRing::verify_lease(std::uint64_t viewer_id, ByteView bytes, Duration wall_time) const {
  const std::optional<Lease> lease = open_lease(bytes);
  return lease && lease->viewer_id == viewer_id && wall_time < lease->expiry;
}

KeyUpdate KeyRing::make_update(Generation base_generation, std::size_t max_count) const {
  KeyUpdate update{.version = get_version(),
                   .base_generation = base_generation,
                   .base_public_key = generations_[base_generation].certificate.origin_public_key,
                   .active_generation = phase_.active,
                   .first_accepted_generation = phase_.first_accepted};
  const std::span<const KeyGeneration> later = get_generations().subspan(base_generation + 1);
  for (const KeyGeneration& generation : later.first(std::min(max_count, later.size()))) {
    update.certificates.push_back(generation.certificate);
  }
  return update;
}

std::shared_ptr<KeyRing> make_key_ring(const Key256& secret, const Key256& signing_seed) {
  return std::make_shared<KeyRing>(std::vector{make_generation(secret, signing_seed)});
}

}  // namespace fogrelay::inline wire
