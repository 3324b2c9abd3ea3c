#include "media/ingest/encoder_choice.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace fogrelay::ingest {
namespace {

// All of these count from the start of the process.
constexpr Duration peer_report_timeout = 1s;
// Covers the selection of a program from a multiplex.
constexpr Duration datagram_arrival_timeout = 1500ms;
// An SRT caller notices the end of its listener after 5 s.
constexpr Duration connection_arrival_timeout = 7s;
// Applies while another origin relays the chosen encoder, so no viewer waits. It is shorter than
// the time after which an origin without input is ready.
constexpr Duration standby_arrival_timeout = 15s;
// Until then, a chosen encoder that has not arrived counts as late rather than as failed.
constexpr Duration late_arrival_timeout = 30s;

}  // namespace

EncoderChoiceTracker::EncoderChoiceTracker(TimePoint now, EncoderChoice stored_choice,
                                           bool uses_connections, std::string stored_local_host)
    : start_time_(now),
      arrival_timeout_(uses_connections ? connection_arrival_timeout : datagram_arrival_timeout),
      report_{std::move(stored_choice)},
      local_host_(std::move(stored_local_host)),
      expects_chosen_host_(local_host_.empty()) {}

void EncoderChoiceTracker::set_choice(EncoderChoice choice) {
  report_.choice = std::move(choice);
  local_host_.clear();
  expects_chosen_host_ = false;
  has_seen_chosen_host_ = false;
}

void EncoderChoiceTracker::update_choice(TimePoint now, OriginState origin,
                                         std::span<const EncoderStatus> encoders,
                                         std::span<const EncoderReport> peer_reports) {
  const Duration uptime = now - start_time_;
  const EncoderChoice& choice = report_.choice;
  for (const EncoderReport& peer : peer_reports) {
    if (std::tie(peer.choice.version, peer.choice.host) > std::tie(choice.version, choice.host))
      set_choice(peer.choice);
  }
  const bool is_relayed_by_peer = std::ranges::any_of(peer_reports, [&](const EncoderReport& peer) {
    return peer.is_relayed && peer.choice == choice;
  });
  is_known_ |= is_relayed_by_peer || !origin.awaits_peers || uptime >= peer_report_timeout;

  const auto encoder = std::ranges::find_if(encoders, [](const EncoderStatus& candidate) {
    return candidate.is_active && candidate.is_sending;
  });
  const std::string host = encoder == encoders.end() ? "" : encoder->get_host();
  const bool is_late =
      !choice.host.empty() && !has_relayed_choice_ && uptime < late_arrival_timeout;
  if (origin.is_active && !host.empty() && host != get_expected_host() && !is_late)
    set_choice({choice.version + 1, host});
  has_seen_chosen_host_ |= std::ranges::any_of(encoders, [&](const EncoderStatus& candidate) {
    return candidate.get_host() == choice.host;
  });
  if (has_seen_chosen_host_) {
    local_host_.clear();
  } else if (!origin.is_active && is_relayed_by_peer && !host.empty() &&
             !(is_late && (expects_chosen_host_ || !local_host_.empty()))) {
    local_host_ = host;
  }
  report_.is_relayed = !host.empty() && host == get_expected_host();
  has_relayed_choice_ |= report_.is_relayed;

  // For the active origin, the report can be the last one of a dead predecessor.
  const Duration timeout =
      is_relayed_by_peer && !origin.is_active ? standby_arrival_timeout : arrival_timeout_;
  is_required_ = !is_known_ || (!choice.host.empty() && uptime < timeout);
}

}  // namespace fogrelay::ingest
