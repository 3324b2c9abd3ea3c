// Keeps an initialization segment current. A restarted packager can change it without any sign in
// the manifest.
#pragma once

#include "media/cmaf_ingest/download.h"

namespace fogrelay::cmaf_ingest {

// All tracks carry the segment, so that a player has it before a rendition switch.
class InitializationFollower {
 public:
  // `context` must outlive *this.
  InitializationFollower(SourceContext& context, DownloadOptions options);

  // Returns true once a version is published.
  bool advance_download();
  void request_reload() { reload_time_ = context_.now; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  SourceContext& context_;
  DownloadOptions options_;
  std::string name_;
  std::optional<Download> download_;
  TimePoint reload_time_ = infinite_past;
  bool is_published_ = false;
};

}  // namespace fogrelay::cmaf_ingest
