#include "apps/rehearsal/audience.h"

#include <sys/epoll.h>

#include <deque>

#include "apps/rehearsal/viewer_recorder.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/socket_address.h"
#include "drivers/posix/socket_node.h"
#include "drivers/webrtc/endpoint.h"

namespace fogrelay::rehearsal {
namespace {

// A thread polls its nodes once per step, so that one system call reads several stripes. It adds
// half a step to the mean delay of each hop.
constexpr Duration step_duration = 5ms;
constexpr Duration metric_interval = 1s;
// The players' last receipts and departures reach the fog nodes in this time.
constexpr Duration fog_stop_delay = 300ms;

class CorruptCountReader final : public MetricSink {
 public:
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    if (name == "player_corrupt_chunks_total") count = static_cast<std::uint64_t>(value);
  }
  std::uint64_t count = 0;
};

struct Home {
  Home(posix::UdpSender& sender, const Address& bind_address) : socket(sender, bind_address) {}

  posix::SocketNode socket;
  bool is_readable = false;
};

struct ViewerHome : Home {
  using Home::Home;

  void read_metrics() {
    CorruptCountReader reader;
    player->collect_metrics(reader);
    recorder->set_corrupt_count(reader.count);
  }

  PlannedViewer plan;
  std::optional<ViewerRecorder> recorder;  // These two are set from the join on.
  std::unique_ptr<player::Player> player;
  TimePoint metric_time;
};

// Real viewers, including browsers, can be assigned to it.
struct FogHome : Home {
  using Home::Home;

  std::unique_ptr<NodeProxy> endpoint;
  std::unique_ptr<fog::FogNode> node;
};

}  // namespace

// The nodes of one thread.
class Audience::Shard {
 public:
  Shard(const Address& bind_address, HostRecorder& recorder)
      : bind_address_(bind_address),
        recorder_(recorder),
        epoll_(posix::check_system_call(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")) {}

  void add_viewer(PlannedViewer plan) { add_home(viewers_).plan = std::move(plan); }

  void add_fog_node(fog::FogConfig config, const webrtc::EndpointOptions& options) {
    FogHome& home = add_home(fog_homes_);
    const posix::UdpSocket& socket = home.socket.get_socket();
    config.local_address = socket.get_local_address();
    config.get_source_address =
        std::bind_front(posix::get_source_address, socket.get_local_address());
    home.endpoint = webrtc::create_endpoint(options, home.socket);
    home.node =
        fog::create_fog_node(std::move(config), *home.endpoint, posix::get_monotonic_time());
    home.endpoint->set_role(*home.node);
  }

  void run_nodes(const std::stop_token& stop_token, const std::atomic<TimePoint>& start_time) {
    while (!stop_token.stop_requested()) run_step(start_time);
    for (ViewerHome& home : viewers_) {
      if (!home.player) break;
      const TimePoint now = posix::get_monotonic_time();
      home.recorder->set_time(now - start_time.load());
      home.read_metrics();
      home.socket.stop_node(now, *home.player);
      home.recorder->finish_viewer();
    }
    viewers_.clear();
    const TimePoint fog_stop_time = posix::get_monotonic_time() + fog_stop_delay;
    while (!fog_homes_.empty() && posix::get_monotonic_time() < fog_stop_time)
      run_step(infinite_future);
    for (FogHome& home : fog_homes_)
      home.socket.stop_node(posix::get_monotonic_time(), *home.endpoint);
  }

  [[nodiscard]] std::uint32_t get_ready_fog_count() const { return ready_fog_count_; }

 private:
  template <typename HomeType>
  HomeType& add_home(std::deque<HomeType>& homes) {
    HomeType& home = homes.emplace_back(sender_, bind_address_);
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &home.is_readable}};
    posix::check_system_call(epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD,
                                       home.socket.get_socket().get_descriptor(), &event),
                             "cannot watch a socket");
    events_.emplace_back();
    return home;
  }

  void run_step(TimePoint start_time) {
    const int event_count =
        epoll_wait(epoll_.get_value(), events_.data(), static_cast<int>(events_.size()), 0);
    for (int index = 0; index < event_count; ++index)
      *static_cast<bool*>(events_[index].data.ptr) = true;
    std::uint32_t ready_count = 0;
    for (FogHome& home : fog_homes_) {
      poll_home(posix::get_monotonic_time(), home, *home.endpoint);
      ready_count += home.node->is_ready() ? 1 : 0;
    }
    ready_fog_count_ = ready_count;
    for (ViewerHome& home : viewers_) {
      const TimePoint now = posix::get_monotonic_time();
      if (now < start_time || now - start_time < home.plan.join_time) break;
      poll_viewer(now, now - start_time, home);
    }
    // A datagram that arrived just after the previous step's start has waited for this long.
    const TimePoint end_time = posix::get_monotonic_time();
    if (step_time_ >= start_time) record_lateness(end_time - step_time_);
    step_time_ =
        std::exchange(next_step_time_, std::max(end_time, next_step_time_ + step_duration));
    std::this_thread::sleep_for(next_step_time_ - end_time);
  }

  void poll_home(TimePoint now, Home& home, Node& node) {
    home.socket.poll_node(now, node, receiver_, std::exchange(home.is_readable, false));
  }

  void poll_viewer(TimePoint now, Duration time, ViewerHome& home) {
    if (!home.player) {
      home.recorder.emplace(recorder_, home.plan.viewer_index, time,
                            home.plan.config.cluster->settings.playout_deadline);
      home.player =
          player::create_player(std::move(home.plan.config), home.socket, *home.recorder, now);
    }
    home.recorder->set_time(time);
    poll_home(now, home, *home.player);
    if (now < home.metric_time) return;
    home.metric_time = now + metric_interval;
    home.read_metrics();
  }

  // A long step counts once for each step that it has displaced.
  void record_lateness(Duration lateness) {
    recorder_.update_record([&](HostRecord& record, HostProgress& progress) {
      record.lateness_us.add_value(lateness.count(),
                                   std::max<std::int64_t>(lateness / step_duration, 1));
      progress.worst_lateness = std::max(progress.worst_lateness, lateness);
    });
  }

  Address bind_address_;
  HostRecorder& recorder_;
  posix::FileDescriptor epoll_;
  std::vector<epoll_event> events_{1};
  posix::UdpSender sender_;
  posix::UdpReceiver receiver_;
  std::deque<FogHome> fog_homes_;
  std::deque<ViewerHome> viewers_;
  TimePoint step_time_;  // When the previous step was due.
  TimePoint next_step_time_;
  std::atomic<std::uint32_t> ready_fog_count_ = 0;
};

Audience::Audience(AudienceConfig config, HostRecorder& recorder) {
  for (std::size_t index = 0; index < config.thread_count; ++index)
    shards_.push_back(std::make_unique<Shard>(config.bind_address, recorder));
  std::size_t node_count = 0;
  const webrtc::EndpointOptions endpoint_options;  // The fog nodes share its worker thread.
  for (fog::FogConfig& node : config.fog_nodes)
    shards_[node_count++ % shards_.size()]->add_fog_node(std::move(node), endpoint_options);
  for (PlannedViewer& viewer : config.viewers)
    shards_[node_count++ % shards_.size()]->add_viewer(std::move(viewer));
  for (const std::unique_ptr<Shard>& shard : shards_) {
    std::packaged_task<void(const std::stop_token&)> task{
        [this, &shard](const std::stop_token& token) { shard->run_nodes(token, start_time_); }};
    thread_results_.push_back(task.get_future());
    threads_.emplace_back(std::move(task));
  }
}

Audience::~Audience() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void Audience::stop_nodes() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  check_threads();
}

void Audience::check_threads() {
  for (std::future<void>& result : thread_results_) {
    if (result.wait_for(0s) == std::future_status::ready) result.get();
  }
}

std::uint32_t Audience::count_ready_fog_nodes() const {
  std::uint32_t count = 0;
  for (const std::unique_ptr<Shard>& shard : shards_) count += shard->get_ready_fog_count();
  return count;
}

}  // namespace fogrelay::rehearsal
