// Decides which renditions a player can take. See journal/rendition-switch.md.
#pragma once

#include "base/stream/player_output.h"
#include "wire/track.h"

namespace fogrelay::player {

// All rates are mean payload rates, and a limit of zero is none.
struct RenditionState {
  Bitrate current_rate;
  Bitrate admitted_rate;
  Bitrate ceiling;         // The viewer's limit.
  Bitrate downlink_limit;  // From LinkEstimator.
  bool is_starved = false;
  bool is_short = false;  // Edges refuse what the player lacks, but its sources may yet return.
  bool is_raise_recent = false;  // The raise itself may have overloaded the sources.
  bool has_substitutes = false;  // Its fog nodes can complete a track after a switch.
  bool is_stable = true;         // The current track has released a chunk.
  Duration playback_delay{};
  Duration rtt{};
};

struct RateLimit {
  Bitrate max_rate;       // For PlayerUpdate.
  SwitchReason reason{};  // Of a switch that the limit causes.

  bool operator==(const RateLimit&) const = default;
  [[nodiscard]] bool excludes_rate(Bitrate rate) const {
    return max_rate != Bitrate{} && rate > max_rate;
  }
};

[[nodiscard]] RateLimit get_rate_limit(const RenditionState& state, Duration playout_deadline);
// Why a player changes to a rendition of `target_rate` while its own goes on.
[[nodiscard]] SwitchReason get_switch_reason(const RenditionState& state, const RateLimit& limit,
                                             Bitrate target_rate);

// In the order in which a switch passes through them.
enum class SwitchState : std::uint8_t {
  steady,
  expected,   // A switch may replace the next keyframe, which therefore waits for a moment.
  offered,    // An edge has named the keyframe, and playback has yet to reach it.
  finishing,  // The previous subscription has yet to release its last chunks.
};

struct OfferState {
  Bitrate target_rate;       // Zero if the offer has become void.
  bool is_usable = false;    // As in is_offer_usable.
  bool has_stopped = false;  // The current rendition.
  bool is_reached = false;   // Playback is at the keyframe.
  Duration wait_duration{};
  Duration keyframe_age{};
  Duration decline_duration{};  // Since the first offer that the player declined without video.
};
enum class OfferAnswer : std::uint8_t { wait, take, decline };

// True if the player gets no video from its rendition, and would from that of `offer`.
[[nodiscard]] bool lacks_video(const RenditionState& state, const RateLimit& limit,
                               const OfferState& offer, Duration playout_deadline);
[[nodiscard]] OfferAnswer choose_answer(const RenditionState& state, const RateLimit& limit,
                                        const OfferState& offer, Duration playout_deadline);

}  // namespace fogrelay::player
