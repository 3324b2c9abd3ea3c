// Passes one segment or part to the tracks as it arrives. It ends the object only on evidence that
// the packager has finished it. See journal/cmaf-source-evidence.md.
#pragma once

#include "media/cmaf_ingest/initialization_follower.h"
#include "media/cmaf_ingest/provenance_check.h"

namespace fogrelay::cmaf_ingest {

struct MediaOptions {
  DownloadOptions download;
  ObjectSchedule schedule;
  Destination destination;
  // If set, no byte is published until a reload has shown that this segment is unchanged.
  std::shared_ptr<InitializationFollower> initialization;
  Duration max_segment_duration{};  // For that check.
  bool is_optional = false;  // It precedes the start of the origin, so its absence is no error.
  std::function<void()> handle_start;  // Runs before the first byte is published.
};

class MediaDownload {
 public:
  // Announces the object, and sends the first request. The references must outlive *this.
  MediaDownload(SourceContext& context, RunEvidence& evidence, MediaOptions options);
  ~MediaDownload();  // Cancels an unfinished object.
  MediaDownload(const MediaDownload&) = delete;
  MediaDownload& operator=(const MediaDownload&) = delete;

  // A later object exists, so the packager has finished this one or has lost it.
  void mark_finished();
  // `poll_interval` applies while the source lacks an object that it need not have finished.
  void advance_download(Duration poll_interval);
  void publish_bytes();  // Call it after advance_download, unless an earlier object is blocking.

  // The source has served bytes that may be published.
  [[nodiscard]] bool is_available() const { return is_available_; }
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // It is complete, or is not requested any more.
  [[nodiscard]] bool is_done() const;
  // Later objects should wait for it, because it is expected to end soon.
  [[nodiscard]] bool is_blocking() const;
  [[nodiscard]] const Download& get_download() const { return download_; }
  [[nodiscard]] const ProvenanceCheck& get_check() const { return check_; }

 private:
  [[nodiscard]] bool has_usable_response() const;
  [[nodiscard]] bool is_request_due(Duration poll_interval) const;
  void send_request();
  void handle_response_end();
  void discard_published_bytes();
  void record_fingerprint();

  SourceContext& context_;
  MediaOptions options_;
  const std::string& name_;
  Download download_;
  ProvenanceCheck check_;
  std::optional<TimePoint> finish_time_;    // When the evidence arrived.
  bool is_final_request_;                   // It was sent after finish_time_.
  std::optional<TimePoint> response_time_;  // When the response ended.
  std::optional<TimePoint> failure_time_;   // Of the first of consecutive failures.
  bool is_available_ = false;
  bool is_response_published_ = false;  // Up to its end.
  bool is_withdrawn_ = false;           // Viewers were told to ask the CDN.
  bool is_complete_ = false;
  std::optional<InitializationFollower::Check> initialization_check_;
  std::uint64_t replacement_count_ = 0;  // Of the download, for the next three.
  std::size_t published_size_ = 0;
  std::uint32_t published_checksum_ = initial_checksum;
  std::optional<Duration> modification_time_;
};

}  // namespace fogrelay::cmaf_ingest
