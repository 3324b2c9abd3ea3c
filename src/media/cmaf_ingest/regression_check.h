// Decides whether an older version of a manifest is from a cache, or from a restarted packager.
#pragma once

#include "media/cmaf_ingest/download.h"

namespace fogrelay::cmaf_ingest {

struct OlderManifest {
  cmaf::DocumentVersion version;
  std::uint64_t missing_segment_count = 0;  // At its end, against the newest version.
  Duration segment_duration{};
  bool has_other_run_id = false;
  std::optional<HttpUrl> last_url;  // Of the last whole object that it lists.
};

class RegressionCheck {
 public:
  explicit RegressionCheck(SourceContext& context) : context_{context} {}  // Must outlive *this.

  void handle_newest_manifest();
  void handle_older_manifest(const OlderManifest& manifest);
  [[nodiscard]] bool poll_restart();

 private:
  SourceContext& context_;
  std::optional<TimePoint> regression_time_;  // Since then, each response was an older version.
  cmaf::DocumentVersion version_;             // Of the last of them.
  bool has_restarted_ = false;
  std::optional<Download> download_;  // Of the last listed object.
  std::string compared_name_;
};

}  // namespace fogrelay::cmaf_ingest
