#include "roles/fog/check_in_client.h"

#include "wire/credentials.h"

namespace fogrelay::fog {
namespace {

constexpr Duration retry_interval = 2s;
// One lost packet must not list the box at a second scheduler.
constexpr std::uint32_t first_scheduler_attempt_count = 2;
// While no scheduler answers, three attempts fit in the 35 s within which the fleet wakes.
constexpr Duration search_interval = 11s;
// In attempts. The first scheduler must hear a box with a refused token before it is offline.
constexpr std::size_t max_first_scheduler_period = 4;

}  // namespace

CheckInClient::CheckInClient(const FogConfig& config, std::string version, Network& network,
                             Random& random, TimePoint now)
    : config_(config),
      network_(network),
      random_(random),
      check_in_{.node_id = parse_fog_token(config.token).value_or(0),
                .instance_id = static_cast<std::uint32_t>(random.generate_integer()),
                .version = std::move(version)},
      start_time_(now),
      due_time_(now) {}

std::size_t CheckInClient::send_if_due(TimePoint now, BoxState state) {
  const bool has_news = state != check_in_.state && attempt_count_ == 0;
  if (now < due_time_ && !(has_news && change_limit_.try_consume_tokens(now, 1))) return 0;
  const Address address = select_scheduler();
  ++attempt_count_;
  due_time_ = now + (is_unanswered() ? search_interval : random_.add_jitter(retry_interval));
  if (address == Address{}) return 0;  // Its name is not resolved yet.
  check_in_.uptime = now - start_time_;
  check_in_.state = state;
  check_in_.site_list_version = config_.cluster->site_list_version;
  request_ = write_check_in(check_in_, config_.token);
  network_.send(address, request_, {});
  return request_.size() + address.get_wire_overhead();
}

void CheckInClient::restart_check_ins() {
  attempt_count_ = 0;
  first_address_ = {};
  due_time_ = infinite_past;
}

void CheckInClient::handle_reply(TimePoint now, ByteView packet) {
  if (request_.empty()) return;
  const std::optional<CheckInReply> reply = open_check_in_reply(packet, config_.token, request_);
  if (!reply) return;
  reply_ = *reply;
  request_.clear();
  attempt_count_ = 0;
  due_time_ = now + random_.add_jitter(check_in_interval);
}

// After the first scheduler comes the last fallback that answered, and then each other one.
Address CheckInClient::select_scheduler() {
  if (attempt_count_ == 0 && first_address_ != Address{}) return first_address_;
  const ClusterInfo& cluster = *config_.cluster;
  const std::size_t site_count = cluster.sites.size();
  const bool is_first =
      attempt_count_ < first_scheduler_attempt_count || site_count == 1 ||
      (is_unanswered() && attempt_count_ % std::min(site_count, max_first_scheduler_period) == 0);
  fallback_index_ += !is_first && attempt_count_ > first_scheduler_attempt_count ? 1 : 0;
  const std::size_t index = is_first ? 0 : 1 + fallback_index_ % (site_count - 1);
  const Site site =
      rank_sites(cluster, SiteService::scheduler, check_in_.node_id, std::nullopt, index + 1)
          .back();
  const std::vector<Address> addresses =
      resolve_site(site, SiteService::scheduler, config_.resolve_address);
  if (index > 0) return addresses[random_.generate_integer() % addresses.size()];
  const auto previous = std::ranges::find(addresses, first_address_);
  return first_address_ = addresses.end() - previous > 1 ? previous[1] : addresses.front();
}

}  // namespace fogrelay::fog
