#include "roles/edge/capacity/overload_detector.h"

namespace fogrelay::edge {
namespace {

constexpr double max_skipping_share = 0.005;
// With impaired players. They skip steadily, so this needs no margin for the delay of reports.
constexpr double max_impaired_share = 0.01;

}  // namespace

void OverloadDetector::record_skips(TimePoint now, double skipping_count, double player_count,
                                    double impaired_count) {
  if (skipping_count > max_impaired_share * player_count) impairment_.record_time(now);
  if (skipping_count - impaired_count > max_skipping_share * player_count)
    history_.skip.record_time(now);
}

void OverloadDetector::merge_report(TimePoint now, const HeadroomReport& report) {
  history_.saturation.merge_age(now, report.saturation_age);
  suspicion_.merge_age(now, report.suspicion_age);
  starvation_.merge_age(now, report.starvation_age);
  history_.skip.merge_age(now, report.skip_age);
  impairment_.merge_age(now, report.impairment_age);
  lasting_saturation_.merge_age(now, report.lasting_saturation_age);
}

void OverloadDetector::fill_report(TimePoint now, HeadroomReport& report) const {
  report.saturation_age = history_.saturation.get_age(now);
  report.suspicion_age = suspicion_.get_age(now);
  report.starvation_age = starvation_.get_age(now);
  report.skip_age = history_.skip.get_age(now);
  report.impairment_age = impairment_.get_age(now);
  report.lasting_saturation_age = lasting_saturation_.get_age(now);
}

bool OverloadDetector::is_any_edge_saturated(TimePoint now) const {
  return history_.saturation.get_age(now).has_value();
}

bool OverloadDetector::is_overloaded(TimePoint now, const OverloadHistory& remote_history) const {
  if (starvation_.get_age(now)) return true;
  if (impairment_.get_age(now) && lasting_saturation_.get_age(now)) return true;
  const bool is_saturated = is_any_edge_saturated(now) || remote_history.saturation.get_age(now);
  if (history_.skip.get_age(now)) return is_saturated || suspicion_.get_age(now);
  return is_saturated && remote_history.skip.get_age(now);
}

}  // namespace fogrelay::edge
