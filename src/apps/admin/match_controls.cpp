#include "apps/admin/match_controls.h"

#include <fmt/format.h>

#include "apps/admin/match_summary.h"
#include "base/printable_text.h"

namespace fogrelay::admin {
namespace {

using enum ControlAction;

std::string resolve_stream_name(const std::string& name, const MatchSummary& summary) {
  // Without an origin's answer, the name cannot be checked.
  if (summary.matches.contains(name) || (!name.empty() && !summary.has_origin)) return name;
  if (name.empty() && summary.has_origin && summary.matches.size() == 1)
    return summary.matches.begin()->first;
  if (!summary.has_origin)
    throw std::invalid_argument("no origin answers, so --stream is required");
  std::vector<std::string> names;
  for (const auto& [known_name, match] : summary.matches) names.push_back(known_name);
  throw std::invalid_argument(fmt::format(
      "--stream {}: the origins have the streams {}",
      name.empty() ? "is required" : make_printable(name) + " is invalid", fmt::join(names, ", ")));
}

std::string resolve_encoder(const std::string& text, const MatchStatus& match) {
  const std::vector<EncoderStatus>& encoders = match.encoders;
  // A repeated command must not switch back.
  if (text.empty() && std::ranges::any_of(encoders, [&](const EncoderStatus& encoder) {
        return encoder.is_sending && encoder.matches_address(match.preferred_encoder);
      })) {
    return match.preferred_encoder;
  }
  std::vector<std::string> candidates;
  for (const EncoderStatus& encoder : encoders) {
    if (encoder.is_sending && (text.empty() ? !encoder.is_active : encoder.matches_address(text))) {
      candidates.push_back(encoder.address);
    }
  }
  if (candidates.size() != 1) {
    throw std::invalid_argument(
        fmt::format("expected one {} that sends video, but the active origin has: {}",
                    text.empty() ? "backup encoder" : "encoder at " + make_printable(text),
                    describe_encoders(encoders)));
  }
  // An encoder has another port at each origin and after each reconnection.
  const std::string host = EncoderStatus{candidates.front()}.get_host();
  const bool is_host_unique = std::ranges::count(encoders, host, &EncoderStatus::get_host) == 1;
  return is_host_unique ? host : candidates.front();
}

}  // namespace

std::vector<ControlRequest> plan_match_control(ControlRequest request,
                                               const std::vector<ServerReply>& statuses) {
  MatchSummary summary = summarize_matches(statuses);
  if (request.action != wake_fleet && request.action != idle_fleet) {
    request.stream_name = resolve_stream_name(request.stream_name, summary);
  }
  const auto other_match = std::ranges::find_if(summary.matches, [&](const auto& entry) {
    return entry.first != request.stream_name && !entry.second.has_ended();
  });
  const bool needs_fleet = other_match != summary.matches.end();
  if (request.action == idle_fleet && !summary.has_origin)
    throw std::invalid_argument("no origin answers, so a match may be running");
  if (request.action == idle_fleet && needs_fleet) {
    throw std::invalid_argument(fmt::format(
        "the match on stream {} has not ended; run end-match first", other_match->first));
  }
  if (request.action == switch_encoder) {
    request.encoder = resolve_encoder(request.encoder, summary.matches[request.stream_name]);
  }
  if (request.action == start_match) return {request, {.action = wake_fleet}};
  if (request.action == end_match && summary.has_origin && !needs_fleet)
    return {request, {.action = idle_fleet}};
  return {request};
}

bool is_fleet_idle_during_match(const std::vector<ServerReply>& statuses) {
  const MatchSummary summary = summarize_matches(statuses);
  return summary.idle_scheduler_count > 0 && !summary.have_all_ended();
}

}  // namespace fogrelay::admin
