#include "wire/key_ring.h"

#include <fmt/format.h>

#include <stdexcept>

namespace fogrelay::inline wire {
namespace {

KeyGeneration make_generation(const Key256& secret, const Key256& signing_seed) {
  return {secret,
          {derive_origin_public_key(signing_seed), derive_server_public_key(secret)},
          signing_seed};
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

KeyRing KeyRing::stage_generation(const Key256& secret, const Key256& signing_seed) const {
  std::vector<KeyGeneration> generations = generations_;
  KeyCertificate& certificate =
      generations.emplace_back(make_generation(secret, signing_seed)).certificate;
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

ContentKey KeyRing::derive_content_key(TrackId track_id, std::uint32_t key_id) const {
  return wire::derive_content_key(get_chunk_generation(key_id).secret, track_id, key_id);
}

std::uint64_t KeyRing::compute_digest() const {
  const Key256 hash = hash_certificate(get_version(), generations_.back().certificate);
  return read_big_endian<std::uint64_t>(hash.data()) >> 16;
}

std::uint64_t KeyRing::derive_viewer_id(std::string_view subject) const {
  return wire::derive_viewer_id(generations_.front().secret, subject);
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
