// Follows an MPD: each representation that a track carries, in each period.
#pragma once

#include "media/cmaf_ingest/period_tracker.h"
#include "media/cmaf_ingest/regression_check.h"
#include "media/cmaf_ingest/representation_follower.h"

namespace fogrelay::cmaf_ingest {

class DashFollower final : public ManifestFollower {
 public:
  explicit DashFollower(SourceContext& context) : context_{context} {}  // Must outlive *this.

  void handle_manifest(const std::string& text) override;
  void advance_downloads() override;
  // Only a timeline tells when the next segment exists.
  [[nodiscard]] Duration get_reload_interval() const override { return has_timeline_ ? 200ms : 1s; }

 private:
  // The period's start, the representation's id, and how many earlier ones have the same id.
  using Key = std::tuple<Duration, std::string, std::size_t>;

  // Returns false for an MPD that is older than the last one, or is of another run.
  [[nodiscard]] bool check_version(const Mpd& mpd);
  // Judges an MPD with an earlier publishTime, whose timeline does not end earlier.
  [[nodiscard]] bool poll_clock_step(const Mpd& mpd, bool ends_later);
  void update_clock_offset(const Mpd& mpd);
  // The last one with video that has started or is about to, or else the first one.
  [[nodiscard]] const Period* find_described_period(const Mpd& mpd) const;
  void follow_period(const Period& period, StartPosition position, std::set<Key>& keys);
  void skip_omitted_period();

  SourceContext& context_;
  std::optional<Duration> availability_start_time_;
  // Also of later representations, because shaka-packager lists each when it has started.
  StartPosition start_position_ = StartPosition::live_edge;
  Duration publish_time_{};      // Of the last accepted MPD.
  Duration max_publish_time_{};  // The MPD's version for viewers, which must not decrease.
  std::optional<TimePoint> earlier_publish_time_start_;  // Since then, no MPD was accepted.
  PreparedPeriodDetector prepared_periods_;
  RegressionCheck regression_check_{context_};
  std::optional<std::string> withheld_text_;  // An MPD that may be the previous run's.
  bool has_timeline_ = false;
  std::vector<Period> periods_;  // Of the last MPD.
  Duration skipped_time_{};      // Of the last segment that was left to the CDN.
  std::map<Key, RepresentationFollower> followers_;
};

}  // namespace fogrelay::cmaf_ingest
