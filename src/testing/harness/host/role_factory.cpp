#include "testing/harness/host/role_factory.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/map_lookup.h"
#include "base/random.h"
#include "drivers/tokens/viewer_token.h"
#include "policy/supply_model.h"
#include "testing/harness/host/cpu_budget.h"
#include "testing/harness/host/shared_chunks.h"
#include "testing/harness/world/fast_random.h"
#include "wire/credentials.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::harness {
namespace {

// The servers' wall time at the launch. It is fixed, so that a seed reproduces a run.
constexpr Duration launch_wall_time = 1'800'000'000s;
constexpr Duration token_lifetime = 48h;
constexpr Duration min_clock_origin = 1'000'000s;  // The most negative clock_offset_ms.
constexpr std::uint16_t first_player_port = 10'000;
constexpr std::uint16_t player_port_count = 20'000;
constexpr std::uint32_t private_ip = 0xc0a80102;
constexpr double min_rate_limit_ratio = 0.001;  // Every burst then allows a request.

std::uint64_t get_incarnation_seed(const RunPlan& plan, Incarnation incarnation) {
  return derive_seed(plan.get_scenario().seed, RandomPurpose::node_seed,
                     (std::uint64_t{incarnation.start_index} << 32) | incarnation.node);
}

tokens::ViewerTokenPolicy create_token_policy(const RunPlan& plan) {
  const Key256 secret = derive_key(plan.cluster_secret, "viewer tokens");
  return {.keys = {std::string{to_string_view(secret)}}};
}

template <typename Config>
Config create_node_config(const RunPlan& plan, Incarnation incarnation) {
  Config config;
  config.cluster = plan.cluster;
  config.random_seed = expand_test_seed(get_incarnation_seed(plan, incarnation));
  return config;
}

template <typename Config>
Config create_server_config(const RunPlan& plan, Incarnation incarnation) {
  auto config = create_node_config<Config>(plan, incarnation);
  const KeyRing& keys = plan.get_origin_keys(incarnation.start_time);
  config.keys = std::make_shared<KeyRing>(
      std::is_same_v<Config, origin::OriginConfig> ? keys : keys.remove_signing_seeds());
  const Duration offset = launch_wall_time - get_clock_origin(plan, incarnation);
  config.get_wall_clock_offset = [offset] { return offset; };
  config.verify_viewer_token = tokens::create_viewer_token_verifier(create_token_policy(plan));
  config.read_token_claims = tokens::read_token_claims;
  return config;
}

double get_rate_limit_ratio(const World& world, NodeIndex node) {
  return std::max(min_rate_limit_ratio,
                  get_site_share(world.get_node(node).role, world.get_core_count(node)));
}

std::vector<Address> get_origin_addresses(const World& world) {
  std::vector<Address> addresses;
  for (const NodeIndex node : world.get_nodes(Role::origin)) {
    addresses.push_back(world.get_address(node));
  }
  return addresses;
}

// Returns verify_chunk's result, and skips the signature check only for bytes that equal, in
// full, a chunk which this thread has verified under the same key.
bool verify_chunk_once(ByteView sealed_chunk, const Key256& public_key) {
  struct VerifiedChunk {
    Key256 public_key{};
    Bytes bytes;
  };
  thread_local std::map<TrackId, std::array<VerifiedChunk, 128>> verified_tracks;
  const std::optional<ChunkHeader> header = parse_chunk_header(sealed_chunk);
  if (!header || header->track_id.value >= scenario::max_rendition_count) {
    return verify_chunk(sealed_chunk, public_key);
  }
  auto& verified_chunks = verified_tracks[header->track_id];
  VerifiedChunk& entry = verified_chunks[header->sequence.value % verified_chunks.size()];
  if (entry.public_key == public_key && std::ranges::equal(entry.bytes, sealed_chunk)) return true;
  if (!verify_chunk(sealed_chunk, public_key)) return false;
  entry = {public_key, {sealed_chunk.begin(), sealed_chunk.end()}};
  return true;
}

}  // namespace

Duration get_clock_origin(const RunPlan& plan, Incarnation incarnation) {
  FastRandom random(get_incarnation_seed(plan, incarnation));
  Duration origin = scale_duration(min_clock_origin, 1 + random.generate_fraction());
  const NodeSpec& spec = plan.world.get_node(incarnation.node);
  if (spec.role == Role::player) {
    const scenario::UniformRange offset_ms =
        plan.get_scenario().players[spec.group].clock_offset_ms;
    origin += from_seconds(random.generate_uniform(offset_ms) / 1000);
  }
  return origin;
}

std::uint16_t get_socket_port(const RunPlan& plan, Incarnation incarnation) {
  if (plan.world.get_node(incarnation.node).role != Role::player) return service_port;
  return first_player_port + incarnation.start_index % player_port_count;
}

std::uint64_t get_fog_node_id(const World& world, NodeIndex node) {
  return world.get_role_index(node) + 1;
}

Duration get_wall_time(const RunPlan& plan, checker::RunTime time) {
  return launch_wall_time + plan.to_harness_time(time).time_since_epoch();
}

std::string format_account_name(const World& world, checker::Account account) {
  return fmt::format("viewer-{}-{}", world.get_role_index(account.node), account.index);
}

std::string issue_account_token(const RunPlan& plan, checker::Account account) {
  const checker::RunTime* expiry_time = find_value(plan.description.token_expiry_times, account);
  return tokens::issue_viewer_token(
      create_token_policy(plan), format_account_name(plan.world, account),
      expiry_time == nullptr ? launch_wall_time + token_lifetime
                             : get_wall_time(plan, *expiry_time) - tokens::token_clock_tolerance);
}

std::uint32_t predict_first_site(const RunPlan& plan, NodeIndex node, SiteService service) {
  const NodeSpec& spec = plan.world.get_node(node);
  // A player's id is its first random draw. A wrong prediction costs only traffic between hosts.
  const std::uint64_t id =
      spec.role == Role::fog
          ? get_fog_node_id(plan.world, node)
          : Random(create_node_config<NodeConfig>(plan, {node}).random_seed).generate_integer();
  return rank_sites(*plan.cluster, service, id, spec.site, 1).front().id;
}

origin::OriginConfig create_origin_config(const RunPlan& plan, Incarnation incarnation) {
  const scenario::StreamSpec& stream = plan.get_scenario().stream;
  auto config = create_server_config<origin::OriginConfig>(plan, incarnation);
  config.origins = get_origin_addresses(plan.world);
  config.origin_index = plan.world.get_role_index(incarnation.node);
  for (TrackId id; const double rate_kbps : scenario::get_rendition_rates_kbps(stream)) {
    config.tracks.push_back(
        {.id = id,
         .contract = create_stream_contract(rate_kbps, stream.peak_ratio, plan.stream_buffer)});
    ++id.value;
  }
  return config;
}

edge::EdgeConfig create_edge_config(const RunPlan& plan, Incarnation incarnation) {
  auto config = create_server_config<edge::EdgeConfig>(plan, incarnation);
  config.site_id = plan.world.get_role_index(incarnation.node);
  config.origins = get_origin_addresses(plan.world);
  config.egress_cap = plan.world.get_declared_rate(incarnation.node);
  config.rate_limit_ratio = get_rate_limit_ratio(plan.world, incarnation.node);
  return config;
}

scheduler::SchedulerConfig create_scheduler_config(const RunPlan& plan, Incarnation incarnation) {
  auto config = create_server_config<scheduler::SchedulerConfig>(plan, incarnation);
  config.prefix_table = plan.prefix_table;
  config.rate_limit_ratio = get_rate_limit_ratio(plan.world, incarnation.node);
  config.site_id = plan.world.get_role_index(incarnation.node);
  return config;
}

fog::FogConfig create_fog_config(const RunPlan& plan, Incarnation incarnation) {
  const NodeIndex node = incarnation.node;
  auto config = create_node_config<fog::FogConfig>(plan, incarnation);
  config.token = issue_fog_token(plan.cluster_secret, get_fog_node_id(plan.world, node));
  config.upload_cap = plan.world.get_declared_rate(node);
  config.local_address = plan.world.get_access(node).nat == scenario::NatKind::open
                             ? plan.world.get_address(node)
                             : Address::from_ipv4(private_ip, service_port);
  return config;
}

player::PlayerConfig create_player_config(const RunPlan& plan, Incarnation incarnation) {
  const NodeSpec& spec = plan.world.get_node(incarnation.node);
  auto config = create_node_config<player::PlayerConfig>(plan, incarnation);
  config.token = issue_account_token(plan, {incarnation.node, incarnation.session_index});
  if (scenario::has_access_events(plan.get_scenario()))
    config.ranking_key = hash_token_subject(config.token);
  config.is_edge_only = plan.get_scenario().players[spec.group].edge_only;
  return config;
}

player::PlayerHooks create_player_hooks(const RunPlan& plan, bool shares_signature_checks) {
  player::PlayerHooks hooks;
  if (plan.options.mode == RunMode::sim || shares_signature_checks)
    hooks.verify_chunk = verify_chunk_once;
  // The other players still test the decoder with their own combinations of stripes.
  constexpr std::uint32_t unshared_player_interval = 64;
  thread_local std::uint32_t player_count = 0;
  if (plan.options.time_dilation > 1 && player_count++ % unshared_player_interval != 0)
    hooks.find_shared_chunk = find_shared_chunk;
  return hooks;
}

}  // namespace fogrelay::harness
