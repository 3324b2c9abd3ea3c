// Relates the periods of successive MPDs of one run to each other and to the clock.
#pragma once

#include <map>

#include "media/cmaf_ingest/mpd_parser.h"

namespace fogrelay::cmaf_ingest {

// A packager may advance Period@start with its window. Restates each such period of `periods` with
// the start that it has in `previous_periods`, so that no segment changes its time.
void restore_period_starts(const std::vector<Period>& previous_periods,
                           std::vector<Period>& periods);

// A listed segment is normally live, whatever the clock says. In a prepared period, such as an
// advertisement, the timeline lists segments long before their time.
class PreparedPeriodDetector {
 public:
  // `elapsed_time` is the time since availabilityStartTime.
  void add_periods(const std::vector<Period>& periods, Duration elapsed_time);
  [[nodiscard]] bool is_prepared(const Period& period) const;
  // How far the live timeline is ahead of the clock.
  [[nodiscard]] Duration get_lead() const { return lead_; }

 private:
  struct PeriodState {
    std::optional<Duration> listed_duration;
    bool is_prepared = false;
    bool has_live_predecessor = false;  // An earlier period has grown since this one last did.
  };

  std::map<Duration, PeriodState> states_;  // By the period's start.
  Duration lead_{};
};

}  // namespace fogrelay::cmaf_ingest
