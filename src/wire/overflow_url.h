// The expiring, signed URL at which a waiting viewer plays its stream from a CDN.
//
// Its path ends with /signed/EXPIRY-SIGNATURE/STREAM/index.m3u8. The signature is in the path, so
// that the relative URIs of the playlists inherit it. It is the viewer's id and a MAC. See
// journal/signed-overflow-urls.md.
#pragma once

#include <optional>
#include <string>

#include "wire/key_ring.h"

namespace fogrelay::inline wire {

// A waiting player gets its next URL well within this time.
inline constexpr Duration min_overflow_url_interval = 30s;

struct OverflowRequest {
  std::string_view stream_name;  // Empty if the edge does not know the stream yet.
  std::size_t stream_count = 0;  // Of the cluster.
  Duration wall_time{};          // Since the Unix epoch.
  // All viewers of a stream get the same expiry for this long, so a cache can share playlists.
  // Like a content key, the URL expires at the end of the next interval.
  Duration key_rotation_interval{};
  std::uint32_t match_serial = 0;  // Of the stream's MatchId.
  std::uint64_t viewer_id = 0;
};

// Returns the URL for one viewer, or an empty string if there is none. An `operator_url` whose path
// ends with /index.m3u8 leads to a packager, and is signed. Any other shows one fixed stream, and
// is returned unchanged unless the cluster has several streams.
[[nodiscard]] std::string create_overflow_url(std::string_view operator_url,
                                              const OverflowRequest& request, const KeyRing& keys);

// The members reference the parsed path.
struct SignedPath {
  std::uint32_t expiry_s = 0;  // Since the Unix epoch.
  std::string_view signature;
  std::uint64_t viewer_id = 0;  // What `signature` claims.
  std::string_view stream_name;
  std::string_view resource_path;  // From the slash before the stream's name.
};

// Returns nullopt if `path` has no well-formed signature. Directories before /signed/ are ignored.
[[nodiscard]] std::optional<SignedPath> parse_signed_path(std::string_view path);
// True if an accepted generation of `keys` signed `path`, and it has not expired at `wall_time`.
[[nodiscard]] bool verify_signed_path(const SignedPath& path, const KeyRing& keys,
                                      Duration wall_time);
// True if `path` is from one of the last few matches before that of `match_serial`.
[[nodiscard]] bool is_of_earlier_match(const SignedPath& path, std::uint32_t match_serial);
// True if `path` is from the match after that of `match_serial`.
[[nodiscard]] bool is_of_next_match(const SignedPath& path, std::uint32_t match_serial);

}  // namespace fogrelay::inline wire
