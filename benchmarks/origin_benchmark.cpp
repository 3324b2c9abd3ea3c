// The delay that an origin adds: from the input that completes a chunk until each edge has verified
// it. Covers sealing, the log's sync and the fan-out, on real sockets and a real disk. Prints JSON.
#include <fmt/format.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "edge/origin_follower.h"
#include "origin/origin.h"
#include "protocol/credentials.h"
#include "runtime/event_loop.h"
#include "runtime/fan_out_pool.h"
#include "storage/file_storage.h"

namespace fogrelay {
namespace {

constexpr Duration warm_up_duration = 3s;
constexpr Duration drain_duration = 500ms;
constexpr std::size_t ts_packet_size = 188;

struct BenchmarkOptions {
  std::size_t edge_count = 300;
  double bitrate_mbps = 4;
  double duration_seconds = 10;
  std::size_t fan_out_thread_count = origin_fan_out_thread_count;
  std::size_t receiver_thread_count = std::max(1U, std::thread::hardware_concurrency() / 2);
  std::filesystem::path directory = std::filesystem::current_path();
};

struct ChunkTimes {
  TimePoint input_time;
  TimePoint publication_time;
};

struct PublicationRecorder final : OriginObserver {
  void handle_sealed_chunk(TimePoint /*now*/, const SealedChunk& chunk) override {
    chunks[chunk.header.sequence].input_time = input_time;
  }
  void handle_published_chunk(TimePoint now, SequenceNumber sequence) override {
    chunks[sequence].publication_time = now;
  }
  TimePoint input_time;  // Of the run that the origin is handling.
  std::map<SequenceNumber, ChunkTimes> chunks;
};

// The part of an edge that follows the origin. A chunk arrives only if its signature is valid.
struct FollowingEdge final : Network, ChunkListener {
  FollowingEdge(const OriginConfig& config, UdpSender& sender, Random& random)
      : sender{sender},
        identity{PeerRole::server, derive_server_token(config.cluster_secret),
                 config.cluster->server_public_key, random},
        follower{create_origin_follower(
            *config.cluster, config.origins, identity, *this, *this,
            get_monotonic_time() + scale_duration(100ms, random.generate_fraction()))} {}

  void send(const Address& destination, ByteView header, ByteView payload) override {
    sender.queue_datagram(socket, destination, header, payload);
  }
  void handle_chunk(TimePoint /*now*/, const ChunkHeader& header, TimePoint /*origin_time*/,
                    Bytes /*sealed_chunk*/) override {
    arrivals.emplace_back(header.sequence, get_monotonic_time());
  }

  UdpSender& sender;
  UdpSocket socket{Address::from_ipv4(0x7f000001, 0)};
  ClientIdentity identity;
  std::unique_ptr<OriginFollower> follower;
  std::deque<std::pair<SequenceNumber, TimePoint>> arrivals;
};

struct EdgeGroup {
  // Sleeps between polls instead of blocking on the sockets: waking a thread would be charged to
  // the origin's send call, which does not happen when edges are other machines.
  void run_edges(const std::stop_token& stop_token) {
    UdpReceiver receiver;
    const FileDescriptor epoll{check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
    for (FollowingEdge& edge : edges) {
      epoll_event event{.events = EPOLLIN, .data = {.ptr = &edge}};
      check_system_call(
          epoll_ctl(epoll.get_value(), EPOLL_CTL_ADD, edge.socket.get_descriptor(), &event),
          "epoll_ctl");
    }
    for (std::vector<epoll_event> events(edges.size() + 1); !stop_token.stop_requested();) {
      const int event_count =
          epoll_wait(epoll.get_value(), events.data(), static_cast<int>(events.size()), 0);
      const TimePoint now = get_monotonic_time();
      for (int index = 0; index < event_count; ++index) {
        auto& edge = *static_cast<FollowingEdge*>(events[index].data.ptr);
        receiver.receive_datagrams(edge.socket, [&](const Address& source, ByteView datagram) {
          edge.follower->handle_datagram(now, source, datagram);
        });
      }
      for (FollowingEdge& edge : edges) {
        if (edge.follower->get_next_timeout() <= now) edge.follower->handle_timeout(now);
      }
      sender.flush_datagrams();
      if (event_count <= 0) std::this_thread::sleep_for(100us);
    }
  }

  UdpSender sender;
  std::deque<FollowingEdge> edges;
};

OriginConfig make_origin_config(const Address& address, Bitrate rate) {
  OriginConfig config;
  config.random_seed = generate_system_seed();
  config.cluster_secret = generate_system_seed();
  config.signing_seed = generate_system_seed();
  config.cluster = std::make_shared<ClusterInfo>(
      ClusterInfo{.origin_public_key = derive_origin_public_key(config.signing_seed),
                  .server_public_key = derive_server_public_key(config.cluster_secret)});
  config.wall_clock_offset = get_wall_clock_offset();
  config.origins = {address};
  config.declared_mean_rate = config.declared_peak_rate = rate;
  config.payload_alignment = ts_packet_size;
  return config;
}

nlohmann::ordered_json summarize_delays(std::vector<Duration> delays) {
  if (delays.empty()) return nullptr;
  std::ranges::sort(delays);
  const auto get_percentile = [&](std::size_t percent) {
    return static_cast<double>(delays[(delays.size() - 1) * percent / 100].count()) / 1000;
  };
  return {{"p50", get_percentile(50)}, {"p99", get_percentile(99)}, {"max", get_percentile(100)}};
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec / 1000};
}

void run_origin(EventLoop& loop, const OriginConfig& config, const std::filesystem::path& directory,
                PublicationRecorder& recorder, TimePoint end_time) {
  const auto storage = create_file_storage(directory, [&loop] { loop.post([](TimePoint) {}); });
  const auto origin = create_origin(config, {loop.get_network(), *storage, nullptr, &recorder},
                                    get_monotonic_time());
  // A constant-rate multiplex, in runs of seven packets as UDP and SRT carry it.
  Bytes run(7 * ts_packet_size);
  Random{expand_test_seed(1)}.fill_bytes(run);
  const double run_rate =
      config.declared_mean_rate.get_bytes_per_second() / static_cast<double>(run.size());
  const TimePoint start_time = get_monotonic_time();
  double run_count = 0;
  loop.add_periodic_task(500us, [&](TimePoint now) {
    for (; run_count < to_seconds(now - start_time) * run_rate; ++run_count) {
      // The input is dated by its schedule, so time in which the origin was busy counts as delay.
      recorder.input_time = start_time + from_seconds(run_count / run_rate);
      origin->handle_input(now, {run});
    }
    if (now >= end_time) loop.request_stop();
  });
  loop.run_node(*origin);
}

int run_benchmark(const BenchmarkOptions& options) {
  EventLoop loop{{.fan_out_thread_count = options.fan_out_thread_count}};
  const OriginConfig config =
      make_origin_config(loop.get_local_address(), Bitrate::from_mbps(options.bitrate_mbps));
  Random random{generate_system_seed()};
  std::deque<EdgeGroup> groups(options.receiver_thread_count);
  for (std::size_t index = 0; index < options.edge_count; ++index) {
    EdgeGroup& group = groups[index % groups.size()];
    group.edges.emplace_back(config, group.sender, random);
  }
  std::vector<std::jthread> threads;
  threads.reserve(groups.size());
  for (EdgeGroup& group : groups) {
    threads.emplace_back(
        [&group](const std::stop_token& stop_token) { group.run_edges(stop_token); });
  }
  const TimePoint start_time = get_monotonic_time() + warm_up_duration;
  const TimePoint end_time = start_time + from_seconds(options.duration_seconds);
  const std::filesystem::path directory =
      options.directory / fmt::format("origin-benchmark-{}", getpid());
  PublicationRecorder recorder;
  run_origin(loop, config, directory, recorder, end_time + drain_duration);
  const double cpu_seconds = to_seconds(get_thread_cpu_time());
  threads.clear();
  std::filesystem::remove_all(directory);

  std::erase_if(recorder.chunks, [&](const auto& entry) {
    return entry.second.input_time < start_time || entry.second.input_time > end_time;
  });
  std::vector<Duration> commit_delays;
  std::vector<Duration> added_delays;
  commit_delays.reserve(recorder.chunks.size());
  for (const auto& [sequence, times] : recorder.chunks) {
    commit_delays.push_back(times.publication_time - times.input_time);
  }
  for (const EdgeGroup& group : groups) {
    for (const FollowingEdge& edge : group.edges) {
      for (const auto& [sequence, time] : edge.arrivals) {
        const auto chunk = recorder.chunks.find(sequence);
        if (chunk != recorder.chunks.end()) added_delays.push_back(time - chunk->second.input_time);
      }
    }
  }
  const std::size_t missing_count =
      recorder.chunks.size() * options.edge_count - added_delays.size();
  const nlohmann::ordered_json result{
      {"edge_count", options.edge_count},
      {"bitrate_mbps", options.bitrate_mbps},
      {"chunk_count", recorder.chunks.size()},
      {"missing_count", missing_count},
      {"added_ms", summarize_delays(added_delays)},
      {"commit_ms", summarize_delays(commit_delays)},
      {"origin_thread_cpu_fraction",
       cpu_seconds / (options.duration_seconds + to_seconds(warm_up_duration + drain_duration))}};
  fmt::print("{}\n", result.dump());
  return missing_count == 0 && !added_delays.empty() ? 0 : 1;
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) try {
  fogrelay::BenchmarkOptions options;
  CLI::App app{"Measures the delay that an origin adds."};
  app.option_defaults()->always_capture_default();
  app.add_option("--edge-count", options.edge_count)->check(CLI::Range(1, 5000));
  app.add_option("--bitrate-mbps", options.bitrate_mbps)->check(CLI::Range(0.5, 150.0));
  app.add_option("--duration-s", options.duration_seconds)->check(CLI::Range(1.0, 600.0));
  app.add_option("--fan-out-threads", options.fan_out_thread_count)->check(CLI::Range(0, 64));
  app.add_option("--receiver-threads", options.receiver_thread_count)->check(CLI::Range(1, 256));
  app.add_option("--directory", options.directory, "On the disk to measure")
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argument_count, arguments);
  return fogrelay::run_benchmark(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "origin_benchmark: error: %s\n", error.what());
  return 1;
}
