// Makes a track's encoder outlast a restart, and equal in all origins. See
// journal/encoder-choice.md.
#pragma once

#include <span>

#include "base/stream/encoder_status.h"
#include "base/units.h"

namespace fogrelay::ingest {

// The active origin raises the version at each change of its encoder. The highest version wins.
struct EncoderChoice {
  std::uint64_t version = 0;
  std::string host;  // Empty until an active origin has relayed a network encoder.

  bool operator==(const EncoderChoice&) const = default;
};

// What an origin tells the others.
struct EncoderReport {
  EncoderChoice choice;
  bool is_relayed = false;  // The chosen encoder is this origin's active sender, and sends.
};

struct OriginState {
  bool is_active = false;
  bool awaits_peers = false;  // Another origin may have a newer choice, and has yet to answer.
};

class EncoderChoiceTracker {
 public:
  // `uses_connections` is true for a source whose encoders must reconnect after a restart.
  // `stored_local_host` is the last result of get_local_host.
  EncoderChoiceTracker(TimePoint now, EncoderChoice stored_choice, bool uses_connections,
                       std::string stored_local_host = {});

  // Call it several times a second, with the result of InputPipeline::list_encoders.
  void update_choice(TimePoint now, OriginState origin, std::span<const EncoderStatus> encoders,
                     std::span<const EncoderReport> peer_reports);

  [[nodiscard]] const EncoderReport& get_report() const { return report_; }
  // The sender that this origin relays instead of a chosen host that never reaches it, or empty.
  // One encoder can reach each origin from another address.
  [[nodiscard]] const std::string& get_local_host() const { return local_host_; }
  // These two are the arguments of InputPipeline::set_chosen_encoder.
  [[nodiscard]] std::string get_chosen_host() const { return is_known_ ? get_expected_host() : ""; }
  [[nodiscard]] bool is_required() const { return is_required_; }

 private:
  [[nodiscard]] const std::string& get_expected_host() const {
    return local_host_.empty() ? report_.choice.host : local_host_;
  }
  void set_choice(EncoderChoice choice);

  TimePoint start_time_;
  Duration arrival_timeout_;
  EncoderReport report_;
  std::string local_host_;
  bool expects_chosen_host_;           // The stored choice is current, and had no local host.
  bool has_seen_chosen_host_ = false;  // Since the start or the last change of the choice.
  bool is_known_ = false;
  bool is_required_ = true;
  bool has_relayed_choice_ = false;  // Since the start.
};

}  // namespace fogrelay::ingest
