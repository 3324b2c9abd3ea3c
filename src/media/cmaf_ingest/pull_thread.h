// Runs a SourcePuller on its own thread, so that one source cannot delay another.
#pragma once

#include <mutex>
#include <thread>

#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::cmaf_ingest {

struct PullOptions {
  HttpUrl url;
  std::vector<PulledTrack> tracks;
  std::unique_ptr<http_client::PolledRequester> requester;
  bool is_pushed = false;                  // `requester` is a PushReceiver.
  std::function<bool()> is_origin_active;  // Thread-safe.
};

struct PullStatus {
  std::string problem;  // Empty if there is none.
  std::uint64_t restart_count = 0;
  std::uint64_t discarded_size = 0;
  Duration delivery_interval{};
};

// The methods are thread-safe. `handle_input` runs on the thread, and not after the destructor.
class PullThread {
 public:
  PullThread(PullOptions options, TrackInputHandler handle_input);

  [[nodiscard]] PullStatus get_status() const;

 private:
  void pull_source(const std::stop_token& stop_token);
  void update_status(TimePoint now, const PullStatus& status);

  PullOptions options_;
  TrackInputHandler handle_input_;
  mutable std::mutex mutex_;
  PullStatus status_;
  std::string logged_problem_;
  TimePoint log_time_ = infinite_past;
  TimePoint low_latency_time_ = infinite_past;  // When the source last had no long segments.
  bool has_logged_delay_ = false;
  std::jthread thread_;
};

}  // namespace fogrelay::cmaf_ingest
