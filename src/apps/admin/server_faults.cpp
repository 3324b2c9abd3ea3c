#include "apps/admin/server_faults.h"

#include <algorithm>
#include <map>

#include "control/control_state.h"

namespace fogrelay::admin {
namespace {

using enum ProblemSeverity;

// It includes the time between two servers' answers. The alert FogrelayClockWrong has this value.
constexpr double max_clock_difference_s = 10;
constexpr double connection_timeout_s = 5;  // For a server that has started to reach each origin.

auto has_flag(std::string_view metric_name) {
  return [metric_name](const ServerReply& reply) { return find_metric(reply, metric_name) > 0; };
}

std::vector<double> list_values(const std::vector<ServerReply>& replies, std::string_view name) {
  std::vector<double> values;
  for (const ServerReply& reply : replies) {
    if (const Figure value = find_metric(reply, name)) values.push_back(*value);
  }
  std::ranges::sort(values);
  return values;
}

auto has_other_keys(const std::vector<ServerReply>& replies) {
  std::map<double, std::size_t> counts;
  for (const double digest : list_values(replies, "key_ring_digest")) ++counts[digest];
  // Of two equally common rings, the later one is right.
  std::map<double, double> versions;
  for (const ServerReply& reply : replies) {
    if (const Figure digest = find_metric(reply, "key_ring_digest"))
      versions[*digest] = reply.status->get_metric("key_ring_version");
  }
  const auto most_common = std::ranges::max_element(counts, {}, [&](const auto& entry) {
    return std::pair{entry.second, versions[entry.first]};
  });
  return [expected = counts.empty() ? 0 : most_common->first](const ServerReply& reply) {
    return find_metric(reply, "key_ring_digest").value_or(expected) != expected;
  };
}

auto has_other_time(const std::vector<ServerReply>& replies) {
  const std::vector<double> times_s = list_values(replies, "clock_seconds");
  return [median_s = times_s.empty() ? 0 : times_s[times_s.size() / 2]](const ServerReply& reply) {
    return std::abs(find_metric(reply, "clock_seconds").value_or(median_s) - median_s) >
           max_clock_difference_s;
  };
}

bool is_connected(const ServerReply& reply) {
  return reply.status && reply.status->is_ready &&
         reply.status->uptime_seconds > connection_timeout_s;
}

// Each edge and packager polls every origin that it knows, and so does each origin.
auto lacks_other_servers(const std::vector<ServerReply>& replies) {
  std::map<Role, double> counts;
  for (const ServerReply& reply : replies)
    counts[reply.endpoint.name.role] += is_connected(reply) ? 1 : 0;
  return [peer_count = counts[Role::origin] - 1,
          follower_count = counts[Role::edge] + counts[Role::packager]](const ServerReply& reply) {
    return is_connected(reply) &&
           (find_metric(reply, "origin_peers").value_or(peer_count) < peer_count ||
            find_metric(reply, "origin_edges").value_or(follower_count) < follower_count);
  };
}

bool has_write_failed(const ServerReply& reply) {
  return reply.status && std::ranges::any_of(reply.status->metrics, [](const auto& entry) {
           return entry.first.ends_with("_write_failed") && entry.second.value > 0;
         });
}

bool is_isolated(const ServerReply& reply) { return find_metric(reply, "controls_isolated") > 0; }

bool lacks_login_key(const ServerReply& reply) { return find_metric(reply, "login_keys") == 0; }

// The controls that all servers of a role have in common.
Controls get_comparable_controls(const ServerStatus& status) {
  Controls controls = status.controls;
  const RevocationSummary revocations = status.summarize_revocations();
  controls.revoked_node_ids = {revocations.node_digest};
  controls.revoked_viewer_ids = {revocations.viewer_digest};
  return controls;
}

// A server with an older list than the announced one has yet to learn its new addresses.
bool is_announced(const AnnouncedSites& sites, const ServerReply& reply) {
  const auto entry = sites.address_digests.find(reply.endpoint.name.id);
  return entry != sites.address_digests.end() &&
         (!reply.status || reply.status->site_list_version <= sites.version ||
          reply.status->address_digest.value_or(entry->second) == entry->second);
}

}  // namespace

std::vector<ServerFault> list_server_faults(const std::vector<ServerReply>& replies) {
  return {
      {"State is not stored", "The disk is full or fails. Repair it before a restart.",
       has_write_failed},
      {"No other server answers", "Check UDP between the servers, and their keys.",
       [](const ServerReply& reply) {
         return is_isolated(reply) && find_metric(reply, "controls_catching_up") > 0;
       }},
      {"Key files are invalid", "The previous keys stay in use until a restart.",
       has_flag("key_files_invalid")},
      {"Keys differ", "Unless a rotation is running, run copy-keys.", has_other_keys(replies)},
      {"No login key", "Every viewer token is denied there. The server's log names the cause.",
       lacks_login_key, critical},
      {"Login keys cannot be read",
       "The previous keys stay in use, and tokens of a new key are denied.",
       [](const ServerReply& reply) {
         return find_metric(reply, "login_keys_failing") > 0 && !lacks_login_key(reply);
       }},
      {"The clock differs", "Tokens and content keys are dated by it. Run NTP on every server.",
       has_other_time(replies)},
      {"Failover is at risk",
       "Ready servers have no contact with it, so the loss of another origin can stop the stream. "
       "Check UDP to it, and `origins` in every server's configuration.",
       lacks_other_servers(replies)},
      {"The prefix file is invalid", "The previous table stays in use, but a restart would fail.",
       has_flag("scheduler_prefix_file_invalid")},
      {"Credit is not copied", "The previous site's credit is on one disk only.",
       has_flag("scheduler_copy_failed"), warning, "fog"},
      {"The site is not announced", "Homes do not know it. Run `fogrelay control set-sites`.",
       [site_ids = find_unannounced_sites(replies)](const ServerReply& reply) {
         return reply.endpoint.name.role == Role::edge && site_ids.contains(reply.endpoint.name.id);
       }},
  };
}

std::set<std::uint32_t> find_unannounced_sites(const std::vector<ServerReply>& replies) {
  // A server that is catching up may only lack the announcement itself.
  // Without an origin that knows the announced list, the oldest list in use is an upper bound.
  const ServerStatus* oldest = nullptr;
  const AnnouncedSites* announced = nullptr;
  for (const auto& [endpoint, status, error] : replies) {
    if (!status || status->site_ids.empty() || status->get_metric("controls_catching_up") > 0)
      continue;
    if (oldest == nullptr || status->site_list_version < oldest->site_list_version)
      oldest = &*status;
    if (const AnnouncedSites& sites = status->announced_sites;
        !sites.address_digests.empty() &&
        (announced == nullptr || sites.version > announced->version))
      announced = &sites;
  }
  std::set<std::uint32_t> site_ids;
  for (const ServerReply& reply : replies) {
    const auto [role, id] = reply.endpoint.name;
    if (role != Role::edge && role != Role::scheduler) continue;
    const bool is_known = announced != nullptr ? is_announced(*announced, reply)
                                               : oldest == nullptr || oldest->site_ids.contains(id);
    if (!is_known) site_ids.insert(id);
  }
  return site_ids;
}

std::set<std::uint32_t> find_servers_with_other_controls(const std::vector<ServerReply>& replies,
                                                         Role role) {
  std::map<std::uint32_t, std::vector<const ServerReply*>> groups;
  for (const ServerReply& reply : replies) {
    if (!reply.status || reply.status->name.role != role) continue;
    groups[hash_shared_controls(get_comparable_controls(*reply.status))].push_back(&reply);
  }
  if (groups.size() < 2) return {};
  const auto largest = std::ranges::max_element(groups, {}, [](const auto& group) {
    const auto is_cut_off = [](const ServerReply* reply) { return is_isolated(*reply); };
    return std::pair{group.second.size(), std::ranges::none_of(group.second, is_cut_off)};
  });
  std::set<std::uint32_t> common_digests;
  for (const ServerReply* reply : largest->second)
    common_digests.merge(std::set{reply->status->recent_control_digests});
  groups.erase(largest);
  std::set<std::uint32_t> ids;
  for (const auto& [group_digest, group] : groups) {
    for (const ServerReply* reply : group) {
      const bool has_recently_agreed = std::ranges::any_of(
          reply->status->recent_control_digests,
          [&](std::uint32_t digest) { return common_digests.contains(digest); });
      if (!has_recently_agreed || is_isolated(*reply)) ids.insert(reply->status->name.id);
    }
  }
  return ids;
}

}  // namespace fogrelay::admin
