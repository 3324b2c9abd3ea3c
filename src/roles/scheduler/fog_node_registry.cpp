#include "roles/scheduler/fog_node_registry.h"

#include <map>
#include <numeric>
#include <utility>

#include "wire/credentials.h"

namespace fogrelay::scheduler {
namespace {

constexpr Duration offline_timeout = 3 * check_in_interval;
constexpr Duration retention = 7 * 24h;
// The delay of a check-in makes its process seem to have started later, and to have run for longer.
constexpr Duration max_transit_delay = 2s;
constexpr std::size_t max_ranking_count = 200;  // In each sweep, because ranking the sites is slow.

using StateCounts = std::array<std::size_t, box_state_names.size()>;

}  // namespace

void FogNodeRegistry::handle_check_in(TimePoint now, const Address& source, ByteView packet,
                                      std::uint32_t site_list_version) {
  now_ = now;
  const std::optional<CheckIn> check_in = parse_check_in(packet);
  if (!check_in) return;
  const std::vector<std::string> tokens = list_tokens_(check_in->node_id);
  const auto token = std::ranges::find_if(tokens, std::bind_front(verify_check_in, packet));
  const bool is_compatible = check_in->protocol_version == protocol_version;
  if (token == tokens.end()) {
    if (is_compatible) record_refused_check_in(*check_in, packet);
    return;
  }
  // A node of another version is no supply. The default reply ends its idle state, so it opens a
  // channel, whose denial `fogrelay status` reports.
  CheckInReply reply;
  if (is_compatible) {
    reply = {
        .is_fleet_idle = is_fleet_idle_,
        .is_revoked = revoked_node_ids_.contains(check_in->node_id),
        .is_duplicate = record_check_in(*check_in),
        .needs_update = token != tokens.begin() || check_in->site_list_version < site_list_version};
    if (reply.needs_update) {
      const Key256 digest = derive_key(
          {}, "update id", {to_big_endian(site_list_version), to_byte_view(tokens.front())});
      reply.update_id = read_big_endian<std::uint32_t>(digest.data()) >> 4;  // A varint of 4 bytes.
    }
  }
  // The source address is not validated.
  const Bytes reply_packet = write_check_in_reply(reply, *token, packet);
  if (reply_packet.size() <= packet.size()) network_.send(source, reply_packet, {});
}

bool FogNodeRegistry::record_check_in(const CheckIn& check_in) {
  const bool is_known = entries_.contains(check_in.node_id);
  if (entries_.size() >= max_box_count && !is_known) return false;
  Entry& entry = entries_[check_in.node_id];
  if (entry.is_refused) entry = {};
  const bool is_same_process =
      entry.time != infinite_past && check_in.instance_id == entry.check_in.instance_id;
  // A restarted box started after its previous check-in, and a second box before it.
  if (!is_same_process && now_ - check_in.uptime + max_transit_delay < entry.time) {
    entry.duplicate_end_time = now_ + offline_timeout;
  }
  if (!is_same_process || check_in.uptime > entry.check_in.uptime) {
    entry.check_in = check_in;
    entry.time = now_;
  }
  return now_ < entry.duplicate_end_time;
}

// A retired token may have leaked, so it displaces no box with a valid one.
void FogNodeRegistry::record_refused_check_in(const CheckIn& check_in, ByteView packet) {
  const auto known = entries_.find(check_in.node_id);
  const bool has_room =
      known == entries_.end()
          ? entries_.size() < max_box_count / 2
          : known->second.is_refused || now_ - known->second.time > offline_timeout / 2;
  if (!has_room || !list_retired_tokens_ ||
      std::ranges::none_of(list_retired_tokens_(check_in.node_id),
                           std::bind_front(verify_check_in, packet))) {
    return;
  }
  Entry& entry = entries_[check_in.node_id];
  entry.check_in = check_in;
  entry.check_in.state = BoxState::connecting;
  entry.time = now_;
  entry.is_refused = true;
}

void FogNodeRegistry::remove_expired(
    TimePoint now, const std::function<bool(std::uint64_t node_id)>& is_first_scheduler,
    std::uint32_t site_list_version) {
  const TimePoint previous_time = std::exchange(sweep_time_, now);
  now_ = now;
  std::erase_if(entries_, [&](const auto& entry) {
    // Ranking the sites is too slow to repeat for every offline box.
    const TimePoint offline_time = entry.second.time + offline_timeout;
    const bool has_gone_offline = previous_time <= offline_time && offline_time < now;
    return now - entry.second.time > retention ||
           (has_gone_offline && !is_first_scheduler(entry.first));
  });
  std::size_t ranking_count = 0;
  for (auto& [node_id, entry] : entries_) {
    if (entry.ranked_version == site_list_version) continue;
    if (++ranking_count > max_ranking_count) break;
    entry.ranked_version = site_list_version;
    entry.is_at_fallback = !is_first_scheduler(node_id);
  }
}

std::vector<BoxRecord> FogNodeRegistry::list_boxes() const {
  std::vector<BoxRecord> records;
  records.reserve(entries_.size());
  for (const auto& [node_id, entry] : entries_) {
    const Duration silence = now_ - entry.time;
    const BoxState state = silence > offline_timeout             ? BoxState::offline
                           : revoked_node_ids_.contains(node_id) ? BoxState::revoked
                                                                 : entry.check_in.state;
    const bool is_served = state != BoxState::offline && !entry.is_refused;
    records.push_back({node_id, entry.check_in.version, state, now_ < entry.duplicate_end_time,
                       silence, is_served || !entry.is_at_fallback, entry.is_at_fallback});
  }
  return records;
}

void FogNodeRegistry::collect_metrics(MetricSink& sink) const {
  std::map<std::string, StateCounts> counts_by_version;
  std::size_t duplicate_count = 0;
  for (const BoxRecord& record : list_boxes()) {
    if (!record.is_counted) continue;
    ++counts_by_version[record.version].at(static_cast<std::size_t>(record.state));
    duplicate_count += record.is_duplicate ? 1 : 0;
  }
  std::vector<std::pair<std::string, StateCounts>> versions{counts_by_version.begin(),
                                                            counts_by_version.end()};
  std::ranges::stable_sort(versions, std::greater{}, [](const auto& version) {
    return std::reduce(version.second.begin(), version.second.end());
  });
  StateCounts other_counts{};
  for (; versions.size() > max_version_count; versions.pop_back()) {
    std::ranges::transform(other_counts, versions.back().second, other_counts.begin(), std::plus{});
  }
  if (versions.empty() || other_counts != StateCounts{})
    versions.emplace_back("(other)", other_counts);
  for (const auto& [version, counts] : versions) {
    for (std::size_t index = 0; index < counts.size(); ++index) {
      sink.add_labeled_metric(
          "scheduler_boxes", "Fog nodes that check in at this scheduler.",
          {{"state", std::string{box_state_names.at(index)}}, {"version", version}},
          static_cast<double>(counts.at(index)));
    }
  }
  sink.add_count("scheduler_duplicate_boxes", "Node ids that several running boxes use.",
                 duplicate_count);
  sink.add_count("scheduler_fleet_idle", "1 while boxes are told to idle.", is_fleet_idle_);
}

}  // namespace fogrelay::scheduler
