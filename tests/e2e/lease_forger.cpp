// A modified player that has a site's files and no token. It forges a lease for all later matches,
// presents it to the first site's edge, and adopts each renewal. It prints a line for each new
// content key.
#include <fmt/format.h>

#include <set>

#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "apps/config/program.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/event_loop.h"
#include "transport/channel.h"
#include "wire/messages.h"
#include "wire/stream_access.h"

namespace fogrelay {
namespace {

constexpr Duration update_interval = 100ms;
constexpr std::uint32_t updates_per_channel = 10;  // With ForgerOptions::reconnects.
constexpr std::uint32_t claimed_match_serial = 1000;

struct ForgerOptions {
  std::string config_path;
  std::uint64_t viewer_id = 0;
  bool reconnects = false;
};

class LeaseForger final : public Node {
 public:
  LeaseForger(const ForgerOptions& options, const ClusterInfo& cluster, const KeyRing& keys,
              Network& network)
      : options_(options),
        random_(generate_system_seed()),
        identity_(PeerRole::viewer, "none", cluster.server_public_key, random_,
                  cluster.origin_public_key),
        channel_(identity_, network, cluster.sites.front().edge) {
    const Duration expiry = posix::get_wall_time() + 1h;
    identity_.lease =
        issue_lease(keys.get_secret(), {.viewer_id = options.viewer_id,
                                        .expiry = expiry,
                                        .access_expiry = expiry,
                                        .match = {derive_stream_id("main"), claimed_match_serial}});
  }

  void handle_datagram(TimePoint now, const Address& /*source*/, ByteView datagram) override {
    const std::optional<ByteView> bytes = channel_.handle_datagram(now, datagram);
    const auto message = bytes ? decode_control_message(*bytes) : std::nullopt;
    const auto* status = message ? std::get_if<EdgeStatus>(&*message) : nullptr;
    if (status == nullptr) return;
    if (!status->lease.empty()) identity_.lease = status->lease;
    for (const ContentKey& key : status->keys) {
      if (key_ids_.insert(key.id).second) fmt::print(stderr, "content key {}\n", key.id);
    }
  }

  void handle_timeout(TimePoint now) override {
    if (now < update_time_) return;
    update_time_ = now + update_interval;
    if (options_.reconnects && ++update_count_ % updates_per_channel == 0) channel_.close_channel();
    channel_.send_message(now,
                          encode_control_message(PlayerUpdate{.send_time = now.time_since_epoch(),
                                                              .is_home = true,
                                                              .lease = identity_.lease,
                                                              .needs_start = true,
                                                              .player_id = 1}));
  }

  [[nodiscard]] TimePoint get_next_timeout() const override { return update_time_; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  const ForgerOptions& options_;
  Random random_;
  ClientIdentity identity_;
  ChannelClient channel_;
  TimePoint update_time_;
  std::uint32_t update_count_ = 0;
  std::set<std::uint32_t> key_ids_;
};

void run_forger(const ForgerOptions& options) {
  const auto table = config_file::ConfigTable::read_file(options.config_path);
  const auto cluster = config::read_cluster_info(table);
  posix::EventLoop loop{{.bind_address = parse_address("127.0.0.1:0").value_or(Address{})}};
  loop.stop_on_signals();
  LeaseForger forger{options, *cluster, config::read_key_ring(table, *cluster), loop.get_network()};
  loop.run_node(forger);
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  return fogrelay::config::run_program(
      "lease_forger", "Joins a test cluster with a lease that it makes from an edge's files.",
      argument_count, arguments, [](CLI::App& app, int& /*exit_code*/) {
        const auto options = std::make_shared<fogrelay::ForgerOptions>();
        app.add_option("--config", options->config_path)->required();
        app.add_option("--viewer-id", options->viewer_id)->required();
        app.add_flag("--reconnect", options->reconnects);
        app.callback([options] { fogrelay::run_forger(*options); });
      });
}
