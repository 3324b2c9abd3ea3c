// A modified fog node that has a site's files. It forges receipts for itself, and submits them to
// the first site's scheduler.
#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "apps/config/program.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/event_loop.h"
#include "roles/scheduler/receipt_keys.h"
#include "transport/channel.h"
#include "wire/messages.h"

namespace fogrelay {
namespace {

constexpr Duration report_interval = 1s;

struct ForgerOptions {
  std::string config_path;
  std::string token;
};

class ReceiptForger final : public Node {
 public:
  ReceiptForger(const std::string& token, const ClusterInfo& cluster, const KeyRing& keys,
                Network& network)
      : node_id_(parse_fog_token(token).value_or(0)),
        random_(generate_system_seed()),
        identity_(PeerRole::fog, token, cluster.server_public_key, random_,
                  cluster.origin_public_key),
        channel_(identity_, network, cluster.sites.front().scheduler),
        keys_(keys, /*site_id=*/0, {}) {}

  void handle_datagram(TimePoint now, const Address& /*source*/, ByteView datagram) override {
    std::ignore = channel_.handle_datagram(now, datagram);
  }

  void handle_timeout(TimePoint now) override {
    if (now < report_time_) return;
    report_time_ = now + report_interval;
    const Duration wall_time = posix::get_wall_time();
    const ReceiptKey key = keys_.issue_key(wall_time, /*account_id=*/1);
    Receipt receipt{key.id, static_cast<std::uint64_t>(wall_time / 1ms), /*byte_count=*/1000};
    receipt.mac = compute_receipt_mac(key.key, receipt, node_id_, /*site_id=*/0);
    channel_.send_message(now, encode_control_message(ReceiptReport{.receipts = {receipt}}));
  }

  [[nodiscard]] TimePoint get_next_timeout() const override { return report_time_; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  std::uint64_t node_id_;
  Random random_;
  ClientIdentity identity_;
  ChannelClient channel_;
  scheduler::ReceiptKeys keys_;
  TimePoint report_time_;
};

void run_forger(const ForgerOptions& options) {
  const auto table = config_file::ConfigTable::read_file(options.config_path);
  const auto cluster = config::read_cluster_info(table);
  const KeyRing keys = config::read_key_ring(table, *cluster);
  posix::EventLoop loop{{.bind_address = parse_address("127.0.0.1:0").value_or(Address{})}};
  loop.stop_on_signals();
  ReceiptForger forger{options.token, *cluster, keys, loop.get_network()};
  loop.run_node(forger);
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  return fogrelay::config::run_program(
      "receipt_forger", "Claims credit in a test cluster with receipts from an edge's files.",
      argument_count, arguments, [](CLI::App& app, int& /*exit_code*/) {
        const auto options = std::make_shared<fogrelay::ForgerOptions>();
        app.add_option("--config", options->config_path)->required();
        app.add_option("--token", options->token)->required();
        app.callback([options] { fogrelay::run_forger(*options); });
      });
}
