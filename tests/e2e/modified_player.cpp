// Runs fakes::create_modified_player against a test's cluster, and prints its metrics as JSON
// Lines.
#include "testing/fakes/modified_player.h"

#include <nlohmann/json.hpp>

#include "apps/config/program.h"
#include "apps/player_host/player_config.h"
#include "drivers/posix/event_loop.h"

namespace fogrelay {
namespace {

// Prints the metrics of `node` after each of its timeouts.
class MetricPrinter final : public Node, MetricSink {
 public:
  explicit MetricPrinter(std::unique_ptr<Node> node) : node_(std::move(node)) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    node_->handle_datagram(now, source, datagram);
  }
  void handle_timeout(TimePoint now) override {
    if (now < get_next_timeout()) return;
    node_->handle_timeout(now);
    node_->collect_metrics(*this);
    fmt::print("{}\n", metrics_.dump());
    std::fflush(stdout);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return node_->get_next_timeout(); }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    metrics_[std::string{name}] = value;
  }

  std::unique_ptr<Node> node_;
  nlohmann::json metrics_;
};

void run_player(const std::string& config_path, fakes::ModifiedPlayerConfig config) {
  const player_host::PlayerFile file =
      player_host::read_player_config(config_file::ConfigTable::read_file(config_path));
  config.cluster = file.config.cluster;
  config.random_seed = file.config.random_seed;
  config.token = file.config.token;
  posix::EventLoop loop{{.bind_address = file.bind_address}};
  loop.stop_on_signals();
  MetricPrinter printer{fakes::create_modified_player(std::move(config), loop.get_network())};
  loop.run_node(printer);
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  fogrelay::fakes::ModifiedPlayerConfig config;
  std::string config_path;
  return fogrelay::config::run_program(
      "modified_player", "A viewer of a test cluster that breaks the protocol.", argument_count,
      arguments, [&](CLI::App& app, int& /*exit_code*/) {
        app.add_option("--config", config_path)->required();
        app.add_option("--home-index", config.home_index);
        app.add_option("--player-id", config.player_id);
        app.add_flag("--request-direct-stream", config.requests_direct_stream);
        app.add_flag("--reuse-lease", config.reuses_lease);
        app.add_flag("--use-repair-requests", config.uses_repair_requests);
        app.add_flag("--freeze-clock", config.freezes_clock);
        app.add_flag("--clear-is-home", config.clears_is_home);
        app.add_flag("--list-nodes", config.lists_nodes);
        app.add_flag("--report-granted-nodes", config.reports_granted_nodes);
        app.add_option("--max-guessed-node-id", config.max_guessed_node_id);
        app.add_flag("--withhold-replacement", config.withholds_replacement);
        app.callback([&] { fogrelay::run_player(config_path, config); });
      });
}
