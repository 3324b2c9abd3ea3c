// The list of a cluster's streams and tracks, which origins sign, edges relay and players verify.
//
// A signed catalog is an encoded CatalogMessage, followed by an Ed25519 signature (64). Its last
// catalog_page_size bytes or fewer travel in a status or a CatalogUpdate, after pages with the
// rest.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "wire/coding/chunk.h"
#include "wire/messages.h"
#include "wire/trusted_keys.h"

namespace fogrelay::inline wire {

inline constexpr std::size_t max_track_count = 160;
inline constexpr std::size_t max_stream_count = 32;
inline constexpr std::size_t catalog_page_size = 600;
inline constexpr std::size_t max_catalog_page_count = 8;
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
  // Keeps `page` for the next update_catalog.
  void add_page(const CatalogPage& page);
  // No effect unless `tail`, alone or after the kept pages, is an authentic catalog with a higher
  // version.
  void update_catalog(ByteView tail, const Key256& origin_public_key);
  void update_catalog(ByteView tail, const TrustedKeys& keys);

  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // These return nothing if a peer that has `peer_version` does not need the catalog.
  [[nodiscard]] std::span<const CatalogPage> get_pages(SequenceNumber peer_version) const {
    return std::span{pages_}.first(peer_version < catalog_.version ? pages_.size() : 0);
  }
  [[nodiscard]] Bytes get_update(SequenceNumber peer_version) const {
    return peer_version < catalog_.version ? tail_ : Bytes{};
  }

 private:
  bool try_adopt_catalog(ByteView signed_catalog, const Key256& origin_public_key);
  void split_catalog(ByteView signed_catalog);

  Catalog catalog_;
  std::vector<CatalogPage> pages_;
  Bytes tail_;
  SequenceNumber received_version_;
  std::map<std::uint32_t, Bytes> received_pages_;  // By index. They are not verified.
};

}  // namespace fogrelay::inline wire
