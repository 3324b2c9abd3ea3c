#include "wire/overflow_url.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace fogrelay::inline wire {
namespace {

constexpr std::string_view signed_directory = "/signed/";
constexpr std::string_view playlist_suffix = "/index.m3u8";
constexpr std::size_t id_text_size = 16;
constexpr std::size_t signature_text_size = 2 * id_text_size;
// The expiry modulo this is the match's tag, so a cache key that has the expiry separates matches.
constexpr std::uint32_t match_tag_count = 8;

// How far the tag of `serial` is ahead of that in `expiry_s`. The end of a match keeps the tag, so
// that clients can read the end of the playlist.
std::uint32_t get_tag_distance(std::uint32_t expiry_s, std::uint32_t serial) {
  return (serial / 2 - expiry_s) % match_tag_count;
}

std::string compute_signature(const Key256& cluster_secret, std::uint32_t expiry_s,
                              std::uint64_t viewer_id, std::string_view stream_name) {
  const Key256 mac =
      derive_key(cluster_secret, "overflow url",
                 {to_big_endian(expiry_s), to_big_endian(viewer_id), to_byte_view(stream_name)});
  return fmt::format("{:016x}{:016x}", viewer_id, read_big_endian<std::uint64_t>(mac.data()));
}

}  // namespace

std::string create_overflow_url(std::string_view operator_url, const OverflowRequest& request,
                                const KeyRing& keys) {
  const std::string_view without_query = operator_url.substr(0, operator_url.find_first_of("?#"));
  if (!without_query.ends_with(playlist_suffix)) {
    return std::string{request.stream_count > 1 ? "" : operator_url};
  }
  if (request.stream_name.empty()) return {};
  const Duration interval = std::max(request.key_rotation_interval, min_overflow_url_interval);
  const Duration expiry = request.wall_time - (request.wall_time % interval) + 2 * interval;
  auto expiry_s = static_cast<std::uint32_t>(expiry / 1s);
  expiry_s -=
      (match_tag_count - get_tag_distance(expiry_s, request.match_serial)) % match_tag_count;
  const std::size_t base_size = without_query.size() - playlist_suffix.size();
  return fmt::format(
      "{}{}{}-{}/{}{}", operator_url.substr(0, base_size), signed_directory, expiry_s,
      compute_signature(keys.get_secret(), expiry_s, request.viewer_id, request.stream_name),
      request.stream_name, operator_url.substr(base_size));
}

std::optional<SignedPath> parse_signed_path(std::string_view path) {
  for (std::size_t index = path.find(signed_directory); index != std::string_view::npos;
       index = path.find(signed_directory, index + 1)) {
    SignedPath result;
    const auto [end, error] = std::from_chars(path.begin() + index + signed_directory.size(),
                                              path.end(), result.expiry_s);
    const std::string_view rest{end, path.end()};
    if (error != std::errc{} || !rest.starts_with('-') || rest.find('/') != 1 + signature_text_size)
      continue;
    result.signature = rest.substr(1, signature_text_size);
    std::from_chars(&rest[1], &rest[1 + id_text_size], result.viewer_id, 16);
    result.resource_path = rest.substr(1 + signature_text_size);
    result.stream_name = result.resource_path.substr(1, result.resource_path.find('/', 1) - 1);
    // Without the final slash, a stream named index.m3u8 would sign the default stream's playlist.
    if (result.resource_path.size() > result.stream_name.size() + 1) return result;
  }
  return std::nullopt;
}

bool is_of_earlier_match(const SignedPath& path, std::uint32_t match_serial) {
  // The highest distance is that of an edge which is one match ahead.
  const std::uint32_t distance = get_tag_distance(path.expiry_s, match_serial);
  return distance > 0 && distance < match_tag_count - 1 && distance <= match_serial / 2;
}

bool is_of_next_match(const SignedPath& path, std::uint32_t match_serial) {
  return match_serial > 0 && get_tag_distance(path.expiry_s, match_serial) == match_tag_count - 1;
}

bool verify_signed_path(const SignedPath& path, const KeyRing& keys, Duration wall_time) {
  return wall_time < std::chrono::seconds{path.expiry_s} &&
         std::ranges::any_of(keys.get_accepted_generations(), [&](const KeyGeneration& generation) {
           const std::string expected = compute_signature(generation.secret, path.expiry_s,
                                                          path.viewer_id, path.stream_name);
           return are_secrets_equal(to_byte_view(expected), to_byte_view(path.signature));
         });
}

}  // namespace fogrelay::inline wire
