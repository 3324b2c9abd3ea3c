// A modified player and fog node of one owner, for a test's cluster. The player only obtains its
// account's receipt key. The node delivers nothing, and submits receipts to every scheduler.
#include "apps/config/program.h"
#include "apps/player_host/player_config.h"
#include "drivers/posix/event_loop.h"
#include "transport/server_set.h"
#include "wire/receipts.h"

namespace fogrelay {
namespace {

constexpr Duration report_interval = 200ms;
constexpr std::uint32_t forged_byte_count = 1'000'000;  // 40 Mbps at each scheduler.

struct Scheduler : SiteConnection {};

class CreditForger final : public Node, Network, PlayerOutput {
 public:
  CreditForger(const player::PlayerConfig& config, const std::string& fog_token, Network& network)
      : network_(network),
        cluster_(config.cluster),
        random_(generate_system_seed()),
        node_id_(parse_fog_token(fog_token).value()),
        identity_(PeerRole::fog, fog_token, cluster_->server_public_key, random_,
                  cluster_->origin_public_key),
        schedulers_(SiteService::scheduler, identity_, network),
        player_(player::create_player(config, *this, *this, posix::get_monotonic_time())) {
    schedulers_.set_sites(cluster_->sites);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (!key_) return player_->handle_datagram(now, source, datagram);
    if (SiteConnection* scheduler = schedulers_.find_server(source, datagram))
      std::ignore = scheduler->receive_datagram(now, datagram);
  }
  void handle_timeout(TimePoint now) override {
    if (!key_) return player_->handle_timeout(now);
    if (now < report_time_) return;
    report_time_ = now + report_interval;
    for (SiteConnection& scheduler : schedulers_) {
      Receipt receipt{key_->id, ++serial_, forged_byte_count};
      receipt.mac = compute_receipt_mac(key_->key, receipt, node_id_, scheduler.site.id);
      scheduler.send_notification(now, ReceiptReport{{receipt}});
    }
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return key_ ? report_time_ : player_->get_next_timeout();
  }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return key_.has_value(); }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  void send(const Address& destination, ByteView header, ByteView payload) override {
    network_.send(destination, header, payload);
  }
  void trace_message(Direction /*direction*/, const Address& /*peer*/, ByteView bytes) override {
    const std::optional<ControlMessage> message = decode_control_message(bytes);
    if (const auto* assignment = message ? std::get_if<Assignment>(&*message) : nullptr)
      key_ = assignment->receipt_key;
  }
  void play_chunk(const PlayedChunk& /*chunk*/) override {}
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {}
  void report_notice(PlayerNotice /*notice*/, std::string_view /*detail*/) override {}

  Network& network_;
  std::shared_ptr<const ClusterInfo> cluster_;
  Random random_;
  std::uint64_t node_id_;
  ClientIdentity identity_;
  ServerSet<Scheduler> schedulers_;
  std::optional<ReceiptKey> key_;
  std::unique_ptr<Node> player_;
  std::uint64_t serial_ = 0;
  TimePoint report_time_;
};

void run_forger(const std::string& config_path, const std::string& fog_token) {
  const player_host::PlayerFile file =
      player_host::read_player_config(config_file::ConfigTable::read_file(config_path));
  posix::EventLoop loop{{.bind_address = file.bind_address}};
  loop.stop_on_signals();
  CreditForger forger{file.config, fog_token, loop.get_network()};
  loop.run_node(forger);
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  std::string config_path;
  std::string fog_token;
  return fogrelay::config::run_program(
      "credit_forger", "An owner in a test cluster who overstates a fog node's deliveries.",
      argument_count, arguments, [&](CLI::App& app, int& /*exit_code*/) {
        app.add_option("--config", config_path, "Of a player")->required();
        app.add_option("--fog-token", fog_token)->required();
        app.callback([&] { fogrelay::run_forger(config_path, fog_token); });
      });
}
