// The accounts of `fogrelay rehearse`. Their viewer ids have a marker, so every server recognizes
// them from a token or a lease. See journal/rehearsal.md.
#pragma once

#include <cstdint>
#include <string_view>

namespace fogrelay::inline wire {

// The claim "sub" of a rehearsal's token starts with it.
inline constexpr std::string_view rehearsal_subject_prefix = "fogrelay-rehearsal-";
// The high 32 bits of the viewer id of such a token, and of no other.
inline constexpr std::uint64_t rehearsal_viewer_marker = 0xffff'fffe;
// Receipt::match_tag of a rehearsal's deliveries.
inline constexpr std::uint32_t rehearsal_match_tag = 0xffff'fffe;
// Stands for a stream and a match in the accounts. No stream can have this name.
inline constexpr std::string_view rehearsal_match_name = "@rehearsal";

[[nodiscard]] constexpr bool is_rehearsal_viewer(std::uint64_t viewer_id) {
  return viewer_id >> 32 == rehearsal_viewer_marker;
}

}  // namespace fogrelay::inline wire
