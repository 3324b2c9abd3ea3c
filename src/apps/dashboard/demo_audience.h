// The demo's fog nodes and viewers, and the three failures that its buttons start.
#pragma once

#include <array>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <thread>
#include <vector>

#include "roles/player/player.h"

namespace fogrelay::dashboard {

struct DemoConfig {
  std::shared_ptr<const ClusterInfo> cluster;
  std::function<std::string(std::uint64_t node_id)> issue_fog_token;
  std::function<std::string(const std::string& subject)> issue_viewer_token;
  std::size_t fog_node_count = 0;
  Bitrate fog_upload_cap;
  std::size_t base_viewer_count = 0;
  std::size_t surge_viewer_count = 0;
};

class DemoAudience final : private PlayerOutput {
 public:
  // Runs the homes on its own threads, until it is destroyed.
  explicit DemoAudience(DemoConfig config);

  // Rethrows the exception that has ended one of the threads, if any.
  void check_threads();
  // Thread-safe. Returns false if no event has that name. No effect on an active event.
  [[nodiscard]] bool start_event(TimePoint now, std::string_view name);
  // Thread-safe. [{"name", "title", "description", "remaining_s"}]
  [[nodiscard]] nlohmann::json describe_events(TimePoint now) const;

 private:
  struct Shard;

  // The demo's viewers verify every chunk and discard it. Their edges count their skips.
  void play_chunk(const PlayedChunk& /*chunk*/) override {}
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}

  // Returns the time since the event started, if it is active.
  [[nodiscard]] std::optional<Duration> get_event_age(TimePoint now, std::size_t index) const;
  [[nodiscard]] Location get_location(std::size_t index, std::size_t count) const;
  [[nodiscard]] std::size_t get_cut_node_count() const;
  void run_shard(const std::stop_token& stop_token, std::size_t shard_index);
  // These two start or stop homes as the active events require.
  void update_fog_nodes(TimePoint now, Shard& shard);
  void update_viewers(TimePoint now, Shard& shard);

  DemoConfig config_;
  mutable std::mutex mutex_;
  std::array<TimePoint, 3> event_start_times_{infinite_past, infinite_past, infinite_past};
  std::vector<std::future<void>> thread_results_;
  std::vector<std::jthread> threads_;
};

}  // namespace fogrelay::dashboard
