#include "small_cluster.h"

#include <cmath>

#include "base/random.h"
#include "roles/fog/fog_node.h"
#include "roles/scheduler/scheduler.h"
#include "wire/fog_token.h"
#include "wire/jwt_encoding.h"
#include "wire/stream_access.h"

namespace fogrelay::player {

void TestNode::send(const Address& destination, ByteView header, ByteView payload) {
  Bytes datagram(header.size() + payload.size());
  copy_bytes(header, datagram.data());
  copy_bytes(payload, datagram.data() + header.size());
  Address source = address;
  source.transport = destination.transport;
  cluster.transmit_datagram(source, destination, std::move(datagram));
}

void TestNode::trace_message(Direction direction, const Address& peer, ByteView plaintext) {
  const auto message = decode_control_message(plaintext);
  if (message && observe_message) observe_message(*message);
  const auto* status = message ? std::get_if<EdgeStatus>(&*message) : nullptr;
  if (direction == Direction::received && status != nullptr && !status->is_admitted) {
    retry_durations.push_back(status->retry_after);
  }
  const auto* update = message ? std::get_if<PlayerUpdate>(&*message) : nullptr;
  if (update != nullptr && update->direct_mask != 0) direct_request_edges.insert(peer);
}

std::string make_jwt(const std::string& subject) {
  return "e30." + encode_base64url(to_byte_view(R"({"sub":")" + subject + R"("})")) + ".signature";
}

constexpr Duration wall_clock_offset = 1'800'000'000s;

template <typename Config>
Config SmallCluster::make_config() {
  Config config;
  config.cluster = info_;
  config.random_seed = expand_test_seed(++seed_count_);
  if constexpr (std::is_base_of_v<ServerConfig, Config>) {
    config.keys = key_rings_.emplace_back(std::make_shared<KeyRing>(keys_));
    config.get_wall_clock_offset = [] { return wall_clock_offset; };
    config.matches = matches_;
    config.read_token_claims = [this](std::string_view token) {
      const auto entry = token_expiries_.find(token);
      return TokenClaims{std::string{token},
                         entry == token_expiries_.end() ? Duration::max() : entry->second};
    };
    config.verify_viewer_token = [read_claims = config.read_token_claims](
                                     std::string_view token, Duration wall_time) -> TokenVerdict {
      if (read_claims(token).expiry <= wall_time) return DenialCause::expired;
      const std::size_t colon = token.find(':');
      if (colon == std::string_view::npos) return std::string{token};
      return RestrictedViewer{std::string{token.substr(0, colon)},
                              {std::string{token.substr(colon + 1)}}};
    };
  }
  return config;
}

SmallCluster::SmallCluster(const Settings& settings, double edge_mbps, std::uint32_t fog_count,
                           std::uint32_t site_count, bool has_input,
                           std::vector<origin::TrackConfig> tracks, std::uint32_t max_stream_count)
    : has_input_(has_input), tracks_(std::move(tracks)), secret_(expand_test_seed(1000)) {
  origins_.emplace_back(add_node(), etcd_);
  *info_ = {.settings = settings,
            .origin_public_key = derive_origin_public_key(secret_),
            .server_public_key = derive_server_public_key(secret_),
            .initial_track_id = track_id};
  for (std::uint32_t id = 0; id < site_count; ++id) {
    info_->sites.push_back({.id = id, .edge = add_node().address, .scheduler = add_node().address});
  }

  start_origin();

  for (const Site& site : info_->sites) {
    TestNode& edge = nodes_.at(site.edge.get_ipv4());
    TestNode& scheduler = nodes_.at(site.scheduler.get_ipv4());
    auto edge_config = make_config<edge::EdgeConfig>();
    edge_config.site_id = site.id;
    edge_config.matches = std::make_shared<MatchTable>();
    edge_config.max_stream_count = max_stream_count;
    edge_config.origins = list_origin_addresses();
    edge_config.observe_player = [this, id = site.id](TimePoint, const edge::PlayerSample& sample) {
      if (observe_player) observe_player(id, sample);
    };
    edge_config.egress_cap = Bitrate::from_mbps(edge_mbps);
    edge_config.save_record = [this, index = edge_configs_.size()](const SignedRecord& record) {
      edge_configs_.at(index).second.index.add_record(record);
    };
    edge_config.save_stream_names = [this, index = edge_configs_.size()](const auto& names) {
      edge_configs_.at(index).second.stream_names = names;
    };
    edge.node = edge::create_edge(edge_config, edge, now_);
    edge_configs_.emplace_back(&edge, edge_config);
    auto scheduler_config = make_config<scheduler::SchedulerConfig>();
    scheduler_config.site_id = site.id;
    scheduler_config.get_input_delay = [this] { return scheduler_input_delay; };
    scheduler.node = scheduler::create_scheduler(scheduler_config, scheduler, now_);
  }
  for (std::uint32_t index = 0; index < fog_count; ++index) add_fog_node();
  run_for(6s);
}

TestNode& SmallCluster::add_node() {
  return nodes_.emplace_back(*this,
                             Address::from_ipv4(static_cast<std::uint32_t>(nodes_.size()), 1));
}

void SmallCluster::restart_edge(std::size_t index) {
  auto& [edge, config] = edge_configs_.at(index);
  config.random_seed = expand_test_seed(++seed_count_);
  edge->node = edge::create_edge(config, *edge, now_);
}

void SmallCluster::restart_edges() {
  for (std::size_t index = 0; index < edge_configs_.size(); ++index) restart_edge(index);
}

void SmallCluster::set_token_lifetime(const std::string& token, Duration lifetime) {
  token_expiries_[token] = now_.time_since_epoch() + wall_clock_offset + lifetime;
}

void SmallCluster::advance_match(const std::string& stream_name, std::uint32_t increment) {
  matches_->set_serial(stream_name, matches_->get_match(stream_name).serial + increment);
  for (auto& [edge, config] : edge_configs_) *config.matches = *matches_;
}

void SmallCluster::set_edge_serial(const TestNode& edge, std::uint32_t serial) {
  for (auto& [node, config] : edge_configs_) {
    if (node == &edge) config.matches->set_serial("main", serial);
  }
}

void SmallCluster::set_edge_serials(std::uint32_t serial) {
  for (const TestNode* edge : get_edges()) set_edge_serial(*edge, serial);
}

std::vector<Address> SmallCluster::list_origin_addresses() const {
  std::vector<Address> addresses(origins_.size());
  std::ranges::transform(origins_, addresses.begin(),
                         [](const OriginHost& entry) { return entry.host.address; });
  return addresses;
}

void SmallCluster::start_origin(std::size_t index) {
  OriginHost& entry = origins_.at(index);
  entry.disk.crash(fakes::DiskState::kept);  // The previous process may have a write in progress.
  auto origin_config = make_config<origin::OriginConfig>();
  origin_config.origins = list_origin_addresses();
  origin_config.origin_index = index;
  origin_config.tracks = tracks_;
  Election* election = origins_.size() > 1 ? &entry.election : nullptr;
  auto created_origin =
      origin::create_origin(origin_config, {entry.host, entry.disk, election}, now_);
  entry.origin = created_origin.get();
  entry.host.node = std::move(created_origin);
}

void SmallCluster::add_standby_origins(Duration input_lag) {
  while (origins_.size() < 3) origins_.emplace_back(add_node(), etcd_).input_lag = input_lag;
  for (std::size_t index = 0; index < origins_.size(); ++index) start_origin(index);
  for (auto& [edge, config] : edge_configs_) config.origins = list_origin_addresses();
  restart_edges();
}

void SmallCluster::shut_down_origin(std::size_t index) {
  OriginHost& entry = origins_.at(index);
  std::exchange(entry.origin, nullptr)->shut_down(now_);
  entry.host.node.reset();
}

void SmallCluster::distribute_keys(const KeyRing& keys, Duration interval) {
  keys_ = keys;
  for (const std::shared_ptr<KeyRing>& ring : key_rings_) {
    *ring = keys;
    run_for(interval);
  }
  std::ranges::reverse(key_rings_);
}

void SmallCluster::set_initial_track(TrackId id) {
  info_ = std::make_shared<ClusterInfo>(*info_);
  info_->initial_track_id = id;
}

TestNode& SmallCluster::add_fog_node(const std::optional<std::string>& token) {
  const auto index = static_cast<std::uint32_t>(fog_nodes_.size());
  TestNode& fog = *fog_nodes_.emplace_back(&add_node());
  auto config = make_config<fog::FogConfig>();
  config.token = token.value_or(issue_renewable_fog_token(secret_, secret_, index));
  config.location.domain_id = index;
  config.upload_cap = Bitrate::from_mbps(4);
  fog.node = fog::create_fog_node(config, fog, now_);
  return fog;
}

TestNode& SmallCluster::add_player(bool is_edge_only, const PlayerHooks& hooks) {
  TestNode& player = add_node();
  auto config = make_config<PlayerConfig>();
  config.token = account_.value_or(std::to_string(nodes_.size()));
  if (account_) config.ranking_key = compute_short_mac({}, to_byte_view(*account_));
  config.is_edge_only = is_edge_only;
  player.node = create_player(config, player, player, now_, hooks);
  return player;
}

TestNode& SmallCluster::add_viewer(const std::string& stream_name, const std::string& token,
                                   Bitrate max_rate) {
  TestNode& player = add_node();
  auto config = make_config<PlayerConfig>();
  config.token = token;
  config.stream_name = stream_name;
  config.max_rate = max_rate;
  player.node = create_player(config, player, player, now_);
  return player;
}

void SmallCluster::remove_player(TestNode& player) {
  player.node->shut_down(now_);
  player.node.reset();
}

std::vector<TestNode*> SmallCluster::get_edges() {
  std::vector<TestNode*> edges(info_->sites.size());
  std::ranges::transform(info_->sites, edges.begin(),
                         [&](const Site& site) { return &nodes_.at(site.edge.get_ipv4()); });
  return edges;
}

std::vector<TestNode*> SmallCluster::get_schedulers() {
  std::vector<TestNode*> schedulers(info_->sites.size());
  std::ranges::transform(info_->sites, schedulers.begin(),
                         [&](const Site& site) { return &nodes_.at(site.scheduler.get_ipv4()); });
  return schedulers;
}

void SmallCluster::kill_fog_nodes(std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    fog_nodes_[index * fog_nodes_.size() / count]->node.reset();
  }
}

bool SmallCluster::is_edge(const Address& address) const {
  return std::ranges::any_of(info_->sites,
                             [&](const Site& site) { return site.edge.ip == address.ip; });
}

void SmallCluster::send_frames(const OriginHost& target) {
  for (const origin::TrackConfig& track : tracks_) {
    const Duration time = now_.time_since_epoch() - input_lags_[track.id] - target.input_lag;
    if (!has_input_ || time % 20ms != 0us || track.id == stopped_track_id_) continue;
    const auto frame_index = static_cast<std::uint32_t>(time / 20ms);
    Bytes frame(std::lround(input_rate_ratio_ *
                            static_cast<double>(track.contract.mean_rate.bits_per_second) / 400),
                static_cast<std::uint8_t>(frame_index));
    // A standby locates the leader's position by content, which must not repeat after 256 frames.
    if (origins_.size() > 1) frame.resize(frame.size() + frame_index / 256, frame.back());
    const bool has_video = track.id != track_id_without_video_;
    InputData input{.bytes = frame,
                    .is_random_access = has_video && time % keyframe_interval_ == 0us,
                    .has_video = has_video,
                    .media_time = MediaTime{frame_index * 1800}};
    if (input.is_random_access) input.switch_point = frame_index * 1800;
    target.origin->handle_input(now_, track.id, input);
  }
}

void SmallCluster::run_for(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
    for (TestNode& target : nodes_) {
      if (target.node && !target.is_frozen) target.pause_detector.advance_time(*target.node, now_);
    }
    for (const OriginHost& target : origins_) {
      if (target.origin != nullptr) send_frames(target);
    }
    while (!packets_.empty() && packets_.begin()->first <= now_) {
      Packet packet = std::move(packets_.extract(packets_.begin()).mapped());
      TestNode& target = nodes_.at(packet.destination.get_ipv4());
      const std::size_t size = packet.datagram.size() + packet.source.get_wire_overhead();
      target.offered_byte_count += size;
      if (target.is_frozen) continue;
      if (target.filter_datagram && !target.filter_datagram(packet.source, packet.datagram))
        continue;
      if (target.node && (!target.downlink ||
                          target.downlink->try_consume_tokens(now_, static_cast<double>(size)))) {
        target.node->handle_datagram(now_, packet.source, packet.datagram);
      }
    }
    for (TestNode& target : nodes_) {
      if (target.node && !target.is_frozen && target.node->get_next_timeout() <= now_) {
        target.node->handle_timeout(now_);
      }
    }
  }
}

void SmallCluster::transmit_datagram(const Address& source, const Address& destination,
                                     Bytes datagram) {
  const Duration delay =
      nodes_.at(source.get_ipv4()).access_delay + nodes_.at(destination.get_ipv4()).access_delay;
  TimePoint arrival_time = now_ + delay;
  TestNode& receiver = nodes_.at(destination.get_ipv4());
  if (TestNode& target = receiver.link_owner != nullptr ? *receiver.link_owner : receiver;
      target.kilobyte_duration > 0us) {
    if (target.queue_end_time > arrival_time + target.max_queue_delay) return;
    const auto size = static_cast<std::int64_t>(datagram.size() + source.get_wire_overhead());
    arrival_time = target.queue_end_time =
        std::max(arrival_time, target.queue_end_time) + target.kilobyte_duration * size / 1000;
  }
  packets_.emplace(arrival_time, Packet{source, destination, std::move(datagram)});
}

}  // namespace fogrelay::player
