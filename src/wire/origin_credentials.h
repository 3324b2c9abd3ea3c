// What an origin's clients must present, because the cluster secret, which every site has, does not
// make their polls credible. See journal/edge-claims.md.
#pragma once

#include "base/stripes.h"
#include "wire/key_ring.h"

namespace fogrelay::inline wire {

// Shows that an origin has published a chunk. Only an origin can create or verify it.
struct PublicationProof {
  SequenceNumber sequence;
  std::uint32_t key_id = 0;
  std::uint64_t mac = 0;
};

// A proof follows its chunk as the stripe with this index, so that it needs no system call.
inline constexpr std::uint8_t proof_stripe_index = data_stripe_count;
using ProofStripe = std::array<std::uint8_t, sizeof(std::uint32_t) + sizeof(std::uint64_t)>;

// In these four, `keys` are an origin's. A MAC is valid until its generation is retired.
[[nodiscard]] ProofStripe make_proof_stripe(const KeyRing& keys, TrackId track_id,
                                            SequenceNumber sequence, std::uint32_t key_id);
[[nodiscard]] bool verify_publication_proof(const KeyRing& keys, TrackId track_id,
                                            const PublicationProof& proof);
[[nodiscard]] std::uint64_t compute_catalog_mac(const KeyRing& keys, SequenceNumber version);
[[nodiscard]] bool verify_catalog_mac(const KeyRing& keys, SequenceNumber version,
                                      std::uint64_t mac);

// Returns nullopt if `stripe` does not have the size of a ProofStripe.
[[nodiscard]] std::optional<PublicationProof> parse_proof_stripe(SequenceNumber sequence,
                                                                 ByteView stripe);

// Distinguishes a packager from a site, which lacks `pull_secret`.
[[nodiscard]] std::uint64_t derive_packager_token(std::string_view pull_secret);

}  // namespace fogrelay::inline wire
