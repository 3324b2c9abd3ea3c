// Keeps an initialization segment current. A change of it is a restart of the packager, which a
// manifest shows only a segment later, or not at all.
#pragma once

#include "media/cmaf_ingest/provenance_check.h"

namespace fogrelay::cmaf_ingest {

// All tracks carry the segment, so that a player has it before a rendition switch.
class InitializationFollower {
 public:
  struct Check {
    std::uint64_t reload_count = 0;  // It ends with the reload of this number.
    TimePoint deadline;
  };

  // The references must outlive *this. No file of the run is older than this segment, so the first
  // response limits `evidence`.
  InitializationFollower(SourceContext& context, RunEvidence& evidence, DownloadOptions options);

  void advance_download();
  // Requests the segment again, for media that has just arrived. `segment_duration` is the longest
  // that the manifest states.
  [[nodiscard]] Check start_check(Duration segment_duration);
  // Returns true once that media may be published: the segment is unchanged, or is withdrawn.
  [[nodiscard]] bool poll_check(const Check& check);
  [[nodiscard]] bool has_response() const { return reload_count_ > 0; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  void handle_response();
  // For a response that differs only in its timestamps. Returns true if it is of the same run.
  [[nodiscard]] bool accept_timestamps();

  SourceContext& context_;
  RunEvidence& evidence_;
  DownloadOptions options_;
  std::string name_;
  std::optional<Download> download_;
  TimePoint reload_time_ = infinite_past;
  std::uint64_t reload_count_ = 0;     // Of those that have ended.
  std::uint64_t requested_count_ = 0;  // By checks.
  std::uint64_t confirmed_count_ = 0;  // The number of the last successful reload.
  TimePoint version_time_ = infinite_past;
  TimePoint media_time_ = context_.now;  // Of the last check.
  bool has_late_media_ = false;          // A check that is pending has followed an interruption.
};

// The name under which viewers request the segment.
[[nodiscard]] std::string format_initialization_name(const DownloadOptions& options);

}  // namespace fogrelay::cmaf_ingest
