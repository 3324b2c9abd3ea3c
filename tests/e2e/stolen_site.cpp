// A modified edge that has only a site's files. It offers forged controls to the other servers,
// polls the origins, and accepts channels. On SIGTERM it prints what it has achieved, as JSON.
#include <nlohmann/json.hpp>

#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "apps/config/program.h"
#include "apps/config/server_addresses.h"
#include "control/signed_controls.h"
#include "drivers/posix/event_loop.h"
#include "transport/gossip.h"
#include "transport/origin_client.h"

namespace fogrelay {
namespace {

struct StolenSiteOptions {
  std::string config_path;
  std::string bind_address;
  OriginClientKind poll_kind = OriginClientKind::edge;
  // "sequence", "epoch", "key_id", "catalog" or "timeline": what its polls overstate.
  std::string false_claim;
  std::string snapshot = "[]";  // Entries that it offers besides its own forgeries.
};

// Signs with the cluster secret in place of the signing seed.
std::string forge_snapshot(const KeyRing& keys, std::string_view other_entries) {
  ControlEntries entries = parse_snapshot(other_entries, keys);
  ControlState state;
  for (const ControlAction action : {ControlAction::end_match, ControlAction::revoke_accounts}) {
    const ControlRequest request = assign_version(
        {.action = action, .stream_name = "main", .names = {"alice"}}, {posix::get_wall_time()});
    state = merge_request(state, request);
    entries.push_back(std::make_shared<ControlEntry>(ControlEntry{
        sign_request(derive_control_secret(keys.get_secret()), nlohmann::json(request).dump())}));
  }
  entries.push_back(sign_checkpoint(state, *make_key_ring({}, keys.get_secret())).at(0));
  return format_snapshot(entries);
}

class StolenSite final : public Node, private OriginClientListener, private ChannelListener {
 public:
  StolenSite(const StolenSiteOptions& options, const ServerConfig& config,
             const std::vector<Address>& origins, Network& network)
      : options_(options),
        keys_(*config.keys),
        random_(config.random_seed),
        identity_(config.keys, random_),
        origins_(origins, identity_, network, *this),
        channels_(config, {}, network, *this, random_),
        gossip_(keys_, config.random_seed,
                {[&network](const Address& address, ByteView packet) {
                   network.send(address, packet, {});
                 },
                 [this](const std::string& snapshot) {
                   received_snapshot_ = snapshot;
                   gossip_.finish_merge(next_timeout_, /*is_merged=*/true);
                 }},
                posix::get_monotonic_time()) {
    gossip_.set_peers({{[origins] { return origins; }, /*is_origin=*/true}}, /*is_origin=*/false);
    gossip_.set_snapshot(forge_snapshot(keys_, options.snapshot));
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (has_packet_type(datagram, PacketType::gossip)) {
      gossip_.handle_packet(now, source, datagram);
    } else if (!origins_.handle_datagram(now, source, datagram)) {
      counts_["connect_count"] += has_packet_type(datagram, PacketType::connect) ? 1 : 0;
      channels_.handle_datagram(now, source, datagram);
    }
  }

  void handle_timeout(TimePoint now) override {
    if (now < next_timeout_) return;
    next_timeout_ = now + gossip_tick_interval;
    gossip_.run_tick(now);
    origins_.handle_timeout(now);
    origins_.send_poll(now, 0, make_poll());
  }

  [[nodiscard]] TimePoint get_next_timeout() const override { return next_timeout_; }
  void shut_down(TimePoint /*now*/) override {
    nlohmann::json report = counts_;
    report["key_ids"] = key_ids_;
    report["snapshot"] = nlohmann::json::parse(received_snapshot_);
    fmt::print("{}\n", report.dump());
  }
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  // A false claim has the MAC of a true one.
  [[nodiscard]] OriginPoll make_poll() {
    const PublicationProof proof = origins_.get_publication_proof({});
    OriginPoll poll{
        .kind = options_.poll_kind, .latest_sequence = proof.sequence, .key_id = proof.key_id};
    poll.publication_mac = proof.mac;
    if (!proof.sequence.is_set()) return poll;
    ++counts_["claim_count"];
    const SequenceNumber last_epoch = SequenceNumber::from_parts(UINT32_MAX, 0);
    const std::string& claim = options_.false_claim;
    if (claim == "sequence") poll.latest_sequence.value += 1000;
    if (claim == "epoch") poll.latest_sequence = last_epoch;
    if (claim == "key_id") poll.key_id += 1000;
    if (claim == "catalog") origins_.get_catalog_store().sign_catalog({last_epoch}, {});
    if (claim == "timeline") {
      poll.packager_token = 0;
      poll.timeline_cursor = {UINT32_MAX, UINT32_MAX};
    }
    return poll;
  }

  // After the first status, it requests every chunk of the epoch.
  void handle_status(TimePoint now, std::size_t link_index, const OriginStatus& status) override {
    counts_["timeline_count"] += status.wall_time ? 1 : 0;
    if (++counts_["status_count"] > 1) return;
    for (SequenceNumber sequence = status.published_sequence; sequence.get_index() > 0;) {
      --sequence.value;
      origins_.request_chunk(now, {{{}, sequence}, link_index, 0s, 2s});
    }
  }
  [[nodiscard]] bool needs_chunk(ChunkId /*chunk_id*/) const override { return true; }
  void handle_chunk(TimePoint now, const ChunkHeader& header, Bytes /*sealed_chunk*/) override {
    if (header.sequence.get_index() > 0) {
      const Duration age = now - origins_.get_clocks().find_origin_time(header).value_or(now);
      counts_["max_age_ms"] =
          std::max<std::uint64_t>(counts_["max_age_ms"], std::max(age, 0us) / 1ms);
    }
    key_ids_.insert(header.key_id);
    ++counts_["chunk_count"];
    const ContentKey* key = origins_.get_content_keys().find_key(header.track_id, header.key_id);
    const ContentKey derived =
        derive_content_key(keys_.get_secret(), header.track_id, header.key_id);
    counts_["derived_key_count"] += key->key == derived.key ? 1 : 0;
  }
  void handle_open(TimePoint /*now*/, PeerIndex /*peer*/) override { ++counts_["channel_count"]; }
  void handle_message(TimePoint /*now*/, PeerIndex /*peer*/, ByteView /*message*/) override {}
  void handle_close(TimePoint /*now*/, PeerIndex /*peer*/) override {}

  const StolenSiteOptions& options_;
  const KeyRing& keys_;
  Random random_;
  ClientIdentity identity_;
  OriginClient origins_;
  ChannelServer channels_;
  Gossip gossip_;
  TimePoint next_timeout_;
  std::string received_snapshot_ = "[]";
  std::map<std::string, std::uint64_t> counts_;
  std::set<std::uint32_t> key_ids_;
};

void run_site(const StolenSiteOptions& options) {
  const auto table = config_file::ConfigTable::read_file(options.config_path);
  ServerConfig config{{config::read_cluster_info(table), generate_system_seed()}};
  config.keys = std::make_shared<KeyRing>(config::read_key_ring(table, *config.cluster));
  posix::EventLoop loop{{.bind_address = parse_address(options.bind_address).value_or(Address{})}};
  loop.stop_on_signals();
  StolenSite site{options, config, config::read_server_addresses(table, "origins"),
                  loop.get_network()};
  loop.run_node(site);
}

}  // namespace
}  // namespace fogrelay

int main(int argument_count, char** arguments) {
  return fogrelay::config::run_program(
      "stolen_site", "Replaces a server of a test cluster, with only an edge's files.",
      argument_count, arguments, [](CLI::App& app, int& /*exit_code*/) {
        const auto options = std::make_shared<fogrelay::StolenSiteOptions>();
        app.add_option("--config", options->config_path)->required();
        app.add_option("--bind", options->bind_address)->required();
        app.add_option("--poll-kind", options->poll_kind);
        app.add_option("--false-claim", options->false_claim);
        app.add_option("--snapshot", options->snapshot);
        app.callback([options] { fogrelay::run_site(*options); });
      });
}
