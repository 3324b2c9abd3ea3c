// Pulls one HLS or DASH source into the input of its tracks. It has no clock, socket or thread.
#pragma once

#include "media/cmaf_ingest/download.h"

namespace fogrelay::cmaf_ingest {

// `track_index` refers to the source's tracks.
using TrackInputHandler = std::function<void(std::size_t track_index, const InputData& input)>;

// Throws SourceError unless `source` is the HTTP or HTTPS URL of a playlist or an MPD.
[[nodiscard]] HttpUrl parse_manifest_url(const std::string& source);
[[nodiscard]] bool is_dash_url(const HttpUrl& url);

class SourcePuller {
 public:
  // `requester` must outlive *this.
  SourcePuller(http_client::Requester& requester, HttpUrl url, std::vector<PulledTrack> tracks,
               bool is_pushed, const TrackInputHandler& handle_input, TimePoint now);

  // Call the first before the requester runs handlers, and the second after that, every few
  // milliseconds.
  void set_time(TimePoint now, Duration wall_time);
  void advance_downloads();
  void repeat_documents() { context_.multiplexer.repeat_documents(); }
  void release_late_records() { context_.multiplexer.release_late_records(); }

  // What is wrong with the source at present, or an empty text.
  [[nodiscard]] std::string describe_problem() const;
  [[nodiscard]] const TrackMultiplexer& get_multiplexer() const { return context_.multiplexer; }
  [[nodiscard]] std::uint64_t get_restart_count() const { return restart_count_; }

 private:
  void create_follower();

  SourceContext context_;
  TimePoint start_time_;
  TimePoint error_free_time_;  // The last time at which no error was held.
  std::unique_ptr<ManifestFollower> follower_;
  std::unique_ptr<Download> manifest_download_;
  TimePoint reload_time_;
  std::size_t upload_hash_ = 0;
  std::uint64_t restart_count_ = 0;
};

}  // namespace fogrelay::cmaf_ingest
