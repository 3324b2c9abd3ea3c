// The list of a cluster's streams and tracks, which origins sign, edges relay and players verify.
//
// A signed catalog is an encoded CatalogMessage, followed by an Ed25519 signature (64).
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "wire/coding/chunk.h"
#include "wire/trusted_keys.h"

namespace fogrelay::inline wire {

// These keep a signed catalog within 600 bytes.
inline constexpr std::size_t max_track_count = 16;
inline constexpr std::size_t max_stream_count = 8;
inline constexpr std::size_t max_track_name_size = 24;

struct CatalogTrack {
  TrackId id;
  Bitrate mean_rate;      // The declared payload rate.
  Bitrate planning_rate;  // The payload rate that capacity is sized for.

  bool operator==(const CatalogTrack&) const = default;
};

struct CatalogStream {
  std::string name;
  // Highest mean_rate first, and never empty. A rendition is absent while only others have input.
  std::vector<CatalogTrack> renditions;
  std::vector<CatalogTrack> stopped_renditions;        // Those that are absent.
  TrackFormat format = TrackFormat::transport_stream;  // Of all renditions.

  bool operator==(const CatalogStream&) const = default;
};

struct Catalog {
  SequenceNumber version;              // The epoch of the leader that signed it, and a counter.
  std::vector<CatalogStream> streams;  // The first is the default.

  bool operator==(const Catalog&) const = default;
};
using CatalogMessage = std::variant<Catalog>;

// These return nullptr if there is no match. An empty `name` selects the default stream.
[[nodiscard]] const CatalogStream* find_stream(const Catalog& catalog, std::string_view name);
[[nodiscard]] const CatalogStream* find_stream_of_track(const Catalog& catalog, TrackId track_id);
[[nodiscard]] const CatalogTrack* find_track(const Catalog& catalog, TrackId track_id);

// For a stream or a rendition: 1 to max_track_name_size letters, digits, '.', '_' or '-'.
[[nodiscard]] bool is_valid_track_name(std::string_view name);

// Holds the newest authentic catalog, which is empty at first.
class CatalogStore {
 public:
  // Replaces the catalog. Only an origin has `signing_key`.
  void sign_catalog(Catalog catalog, const SigningKey& signing_key);
  // No effect unless `signed_catalog` is authentic and has a higher version.
  void update_catalog(ByteView signed_catalog, const Key256& origin_public_key);
  void update_catalog(ByteView signed_catalog, const TrustedKeys& keys);
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // The signed catalog, or no bytes if a peer that has `peer_version` does not need it.
  [[nodiscard]] Bytes get_update(SequenceNumber peer_version) const {
    return peer_version < catalog_.version ? signed_catalog_ : Bytes{};
  }

 private:
  Catalog catalog_;
  Bytes signed_catalog_;
};

}  // namespace fogrelay::inline wire
