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
  EncoderChoiceTracker(TimePoint now, EncoderChoice stored_choice, bool uses_connections);

  // Call it several times a second, with the result of InputPipeline::list_encoders.
  void update_choice(TimePoint now, OriginState origin, std::span<const EncoderStatus> encoders,
                     std::span<const EncoderReport> peer_reports);

  [[nodiscard]] const EncoderReport& get_report() const { return report_; }
  // These two are the arguments of InputPipeline::set_chosen_encoder.
  [[nodiscard]] std::string get_chosen_host() const { return is_known_ ? report_.choice.host : ""; }
  [[nodiscard]] bool is_required() const { return is_required_; }

 private:
  TimePoint start_time_;
  Duration arrival_timeout_;
  EncoderReport report_;
  bool is_known_ = false;
  bool is_required_ = true;
  bool has_relayed_choice_ = false;  // Since the start.
};

}  // namespace fogrelay::ingest
