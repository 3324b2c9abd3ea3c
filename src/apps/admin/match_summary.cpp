#include "apps/admin/match_summary.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace fogrelay::admin {
namespace {

std::string describe_match_state(const MatchSummary& summary, const MatchStatus& match) {
  if (!summary.has_origin && summary.edge_count == 0) return "unknown";
  if (!match.is_pending()) return match.has_ended() ? "ended" : "started";
  return is_break({.serial = match.requested_serial}) ? "end pending" : "start pending";
}

// One edge may have been stolen, so it cannot change the result alone.
std::uint32_t combine_serials(const std::vector<ServerReply>& replies, const auto& read_serial) {
  std::map<Role, std::vector<std::uint32_t>> serials;
  for (const ServerReply& reply : replies) {
    if (reply.status) serials[reply.status->name.role].push_back(read_serial(*reply.status));
  }
  if (serials.contains(Role::origin)) return std::ranges::max(serials[Role::origin]);
  std::vector<std::uint32_t>& edge_serials = serials[Role::edge];
  std::ranges::sort(edge_serials);
  return edge_serials.empty() ? 0 : edge_serials[edge_serials.size() / 2];
}

std::string describe_fleet_state(const MatchSummary& summary) {
  if (summary.scheduler_count == 0) return "unknown";
  if (summary.idle_scheduler_count == 0) return "awake";
  if (summary.is_fleet_idle()) return "idle";
  return fmt::format("idle only on {} of {} schedulers", summary.idle_scheduler_count,
                     summary.scheduler_count);
}

}  // namespace

MatchSummary summarize_matches(const std::vector<ServerReply>& replies) {
  MatchSummary summary;
  const ServerStatus* origin = nullptr;
  std::map<std::string, std::string> preferred_encoders;
  for (const ServerReply& reply : replies) {
    if (!reply.status) continue;
    const ServerStatus& status = *reply.status;
    if (status.name.role == Role::origin && (origin == nullptr || status.is_active))
      origin = &status;
    summary.edge_count += status.name.role == Role::edge ? 1 : 0;
    summary.scheduler_count += status.name.role == Role::scheduler ? 1 : 0;
    summary.idle_scheduler_count += status.controls.is_fleet_idle ? 1 : 0;
    for (const auto& [name, match] : status.controls.matches.list_matches())
      summary.matches.try_emplace(name);
    for (const auto& [state, count] : status.box_counts) summary.box_counts[state] += count;
    summary.fallback_box_count += status.fallback_box_count;
    for (const auto& [name, address] : status.controls.preferred_encoders) {
      if (status.is_active || !preferred_encoders.contains(name))
        preferred_encoders[name] = address;
    }
  }
  summary.has_origin = origin != nullptr;
  if (summary.has_origin) {
    summary.matches.clear();
    for (const TrackStatus& track : origin->tracks) {
      summary.matches.try_emplace(
          track.stream_name,
          MatchStatus{.encoders = track.encoders,
                      .preferred_encoder = preferred_encoders[track.stream_name]});
    }
  }
  for (auto& [name, match] : summary.matches) {
    match.committed_serial = combine_serials(replies, [&name = name](const ServerStatus& status) {
      return status.committed_matches.get_match(name).serial;
    });
    match.requested_serial = combine_serials(replies, [&name = name](const ServerStatus& status) {
      return status.controls.matches.get_match(name).serial;
    });
  }
  return summary;
}

std::string describe_encoders(const std::vector<EncoderStatus>& encoders) {
  std::vector<std::string> parts;
  for (const EncoderStatus& encoder : encoders) {
    parts.insert(encoder.is_active ? parts.begin() : parts.end(),
                 fmt::format("{} {}{}", encoder.is_active ? "primary" : "backup", encoder.address,
                             encoder.is_sending ? "" : " (no video)"));
  }
  if (std::ranges::all_of(encoders, &EncoderStatus::is_active)) parts.emplace_back("no backup");
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_match_summary(const MatchSummary& summary) {
  std::string text;
  for (const auto& [name, match] : summary.matches) {
    text += fmt::format("Match     {}: {}\n", name, describe_match_state(summary, match));
    if (!match.encoders.empty())
      text += fmt::format("Encoders  {}: {}\n", name, describe_encoders(match.encoders));
  }
  text += "Fleet     " + describe_fleet_state(summary);
  std::string_view separator = ":";
  for (const auto& [state, count] : summary.box_counts) {
    text += fmt::format("{} {} {}", std::exchange(separator, ","), count, state);
  }
  if (summary.fallback_box_count > 0) {
    text += fmt::format(" (up to {} counted twice)", summary.fallback_box_count);
  }
  return text + '\n';
}

void to_json(nlohmann::json& json, const MatchSummary& summary) {
  json = {{"fleet",
           {{"state", describe_fleet_state(summary)},
            {"boxes", summary.box_counts},
            {"max_counted_twice", summary.fallback_box_count}}},
          {"matches", nlohmann::json::object()}};
  for (const auto& [name, match] : summary.matches) {
    json["matches"][name] = {{"state", describe_match_state(summary, match)},
                             {"encoders", write_encoders(match.encoders)}};
  }
}

}  // namespace fogrelay::admin
