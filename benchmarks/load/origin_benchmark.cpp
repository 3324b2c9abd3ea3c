// An origin with a synced log, and many edges' real followers.
#include "drivers/posix/event_loop.h"
#include "load/channel_peer.h"
#include "roles/edge/stream/origin_follower.h"

namespace fogrelay::load {
namespace {

class Follower final : public Client, edge::ChunkListener {
 public:
  Follower(const TestCluster& cluster, const ClientContext& context, Progress& progress,
           Duration start_delay)
      : origin_(cluster.get_origin()),
        progress_(progress),
        start_delay_(start_delay),
        tally_(context.tally),
        arrival_time_(context.arrival_time),
        identity_(cluster.create_identity(PeerRole::server, 0)),
        follower_(*cluster.get_info(), {origin_.get_address()}, identity_, context.network, *this,
                  posix::get_monotonic_time()) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    follower_.handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override { follower_.handle_timeout(now); }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::max(follower_.get_next_timeout(), progress_.start_time.load() + start_delay_);
  }

 private:
  // `read_time` precedes the system call that received the chunk.
  void handle_chunk(TimePoint read_time, const ChunkHeader& header, TimePoint /*origin_time*/,
                    Bytes sealed_chunk) override {
    if (!std::exchange(has_chunk_, true)) ++progress_.ready_count;
    const SourceChunk* chunk = origin_.find_chunk(header.sequence);
    if (chunk == nullptr || chunk->sealed_bytes != sealed_chunk) {
      ++tally_.corrupt_count;
    } else if (progress_.window.contains_time(chunk->seal_time)) {
      const Duration delay = posix::get_monotonic_time() - chunk->seal_time;
      tally_.add_delay(delay);
      tally_.unqueued_delays_us.add_value(
          (delay - std::max(read_time - arrival_time_, 0us)).count());
    }
  }

  const TestOrigin& origin_;
  Progress& progress_;
  Duration start_delay_;
  Tally& tally_;
  const TimePoint& arrival_time_;
  ClientIdentity identity_;
  edge::OriginFollower follower_;
  bool has_chunk_ = false;
};

}  // namespace

// The delay runs from a chunk's last input byte until an edge has verified the chunk. Here the
// edges share a few threads and wait for each other. The unqueued figures omit that wait, from the
// kernel's receive time to the edge's read, and keep the edge's own work.
Json run_origin_benchmark(const Options& options) {
  std::optional<TestCluster> cluster;
  {
    const ServerCores cores(posix::origin_fan_out_thread_count + 2);
    cluster.emplace(options);
  }
  Progress progress;
  const auto edges = create_udp_clients(
      {.client_count = options.client_count,
       .thread_count = options.client_thread_count,
       .records_arrival_time = true},
      [&](const ClientContext& context) {
        return std::make_unique<Follower>(*cluster, context, progress,
                                          spread_delay(1s, context.index, options.client_count));
      });
  progress.start_time = posix::get_monotonic_time();
  edges->start_threads();
  wait_until("every edge follows the origin", 30s,
             [&] { return progress.ready_count == options.client_count; });
  std::this_thread::sleep_for(2s);
  TestOrigin& origin = cluster->get_origin();
  const Usage usage = measure_process(getpid(), progress.window, options.get_duration());
  std::this_thread::sleep_for(500ms);
  Tally tally = edges->stop_threads();

  const Tally publications = origin.collect_publish_delays(progress.window);
  const std::size_t expected_count = publications.delays_us.get_count() * options.client_count;
  const std::size_t delivered_count = tally.delays_us.get_count();
  tally.delays_us.infinite_count = expected_count - delivered_count;
  tally.unqueued_delays_us.infinite_count = tally.delays_us.infinite_count;
  const Tally unqueued{.delays_us = tally.unqueued_delays_us};
  return {{"delay_p50_ms", tally.get_delay_ms(500)},
          {"delay_p99_ms", tally.get_delay_ms(990)},
          {"unqueued_delay_p50_ms", unqueued.get_delay_ms(500)},
          {"unqueued_delay_p99_ms", unqueued.get_delay_ms(990)},
          {"publish_p50_ms", publications.get_delay_ms(500)},
          {"publish_p99_ms", publications.get_delay_ms(990)},
          {"cores_with_edges", usage.core_count},
          {"delivered_fraction",
           static_cast<double>(delivered_count) / static_cast<double>(expected_count)},
          {"corrupt_count", tally.corrupt_count}};
}

}  // namespace fogrelay::load
