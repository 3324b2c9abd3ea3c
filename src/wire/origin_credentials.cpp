#include "wire/origin_credentials.h"

#include <algorithm>

namespace fogrelay::inline wire {
namespace {

std::uint64_t truncate_mac(const Key256& mac) { return read_big_endian<std::uint64_t>(mac.data()); }

std::uint64_t compute_chunk_mac(const Key256& signing_seed, TrackId track_id,
                                SequenceNumber sequence, std::uint32_t key_id) {
  return truncate_mac(derive_key(
      signing_seed, "publication",
      {to_big_endian(track_id.value), to_big_endian(sequence.value), to_big_endian(key_id)}));
}

std::uint64_t compute_version_mac(const Key256& signing_seed, SequenceNumber version) {
  return truncate_mac(derive_key(signing_seed, "catalog version", {to_big_endian(version.value)}));
}

bool verify_mac(const KeyRing& keys, std::uint64_t mac, const auto& compute_mac) {
  return std::ranges::any_of(keys.get_accepted_generations(), [&](const KeyGeneration& generation) {
    return generation.signing_seed && compute_mac(*generation.signing_seed) == mac;
  });
}

}  // namespace

ProofStripe make_proof_stripe(const KeyRing& keys, TrackId track_id, SequenceNumber sequence,
                              std::uint32_t key_id) {
  ProofStripe stripe{};
  write_big_endian(stripe.data(), key_id);
  write_big_endian(
      &stripe[sizeof(key_id)],
      compute_chunk_mac(keys.get_active().signing_seed.value(), track_id, sequence, key_id));
  return stripe;
}

bool verify_publication_proof(const KeyRing& keys, TrackId track_id,
                              const PublicationProof& proof) {
  return verify_mac(keys, proof.mac, [&](const Key256& signing_seed) {
    return compute_chunk_mac(signing_seed, track_id, proof.sequence, proof.key_id);
  });
}

std::uint64_t compute_catalog_mac(const KeyRing& keys, SequenceNumber version) {
  return compute_version_mac(keys.get_active().signing_seed.value(), version);
}

bool verify_catalog_mac(const KeyRing& keys, SequenceNumber version, std::uint64_t mac) {
  return verify_mac(keys, mac, [&](const Key256& signing_seed) {
    return compute_version_mac(signing_seed, version);
  });
}

std::optional<PublicationProof> parse_proof_stripe(SequenceNumber sequence, ByteView stripe) {
  if (stripe.size() != sizeof(ProofStripe)) return std::nullopt;
  return PublicationProof{sequence, read_big_endian<std::uint32_t>(stripe.data()),
                          read_big_endian<std::uint64_t>(&stripe[sizeof(std::uint32_t)])};
}

std::uint64_t derive_packager_token(std::string_view pull_secret) {
  return truncate_mac(derive_key({}, "packager token", {to_byte_view(pull_secret)}));
}

}  // namespace fogrelay::inline wire
