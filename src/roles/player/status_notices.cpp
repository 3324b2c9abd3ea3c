#include "roles/player/status_notices.h"

#include <fmt/format.h>

namespace fogrelay::player {
namespace {

// After a scheduler's denial, the home edge has this time to send its own, which it also records.
constexpr Duration edge_denial_timeout = 2s;

// A refused handshake from before the admission is outdated, because an edge has accepted one.
bool has_current_denial(const Connection& server, const PlayerLease& lease) {
  const bool was_admitted = lease.is_active() || lease.has_ended();
  return server.is_denied() &&
         (!was_admitted || server.get_denial_time() > lease.get_admission_time());
}

}  // namespace

void StatusNotices::report_stream_error(const EdgeStatus& status) {
  const StreamError error = status.stream_error;
  // An unavailable edge may not have checked the stream.
  if (error == StreamError::none && status.is_unavailable) return;
  if (std::exchange(stream_error_, error) == error) return;
  if (error == StreamError::none) return;
  lease_.forget_reported_wait();
  if (error == StreamError::forbidden) {
    return output_.report_notice(PlayerNotice::access_denied,
                                 "the viewer token does not list this stream");
  }
  std::string detail = "the streams are";
  for (const CatalogStream& stream : client_.get_catalog().streams)
    detail.append(" ").append(stream.name).append(",");
  output_.report_notice(PlayerNotice::unknown_stream, detail + " and not " + config_.stream_name);
}

void StatusNotices::report_denial(TimePoint now) {
  // A denial is also outdated once any edge has answered a later update.
  TimePoint answered_time = infinite_past;
  for (const EdgeConnection& edge : client_.get_edges())
    answered_time = std::max(answered_time, edge.echo_time);
  std::optional<DenialCause> cause;
  for (const EdgeConnection& edge : client_.get_edges()) {
    // While one edge accepts the viewer, another's wrong key or clock is of no concern.
    if (edge.is_established() && !edge.is_silent(now)) {
      if (std::exchange(denial_cause_, std::nullopt) && lease_.is_active() && !is_starved_) {
        output_.report_notice(PlayerNotice::restored, {});
      }
      return;
    }
    if (has_current_denial(edge, lease_) && edge.get_denial_time() >= answered_time && !cause)
      cause = edge.get_denial_cause();
  }
  if (!cause || std::exchange(denial_cause_, cause) == cause) return;
  lease_.forget_reported_wait();
  output_.report_notice(
      PlayerNotice::access_denied,
      fmt::format("an edge refused the viewer token: {}", get_denial_cause_name(*cause)));
}

void StatusNotices::report_network_state(TimePoint now, TransportSelector& transport,
                                         const LinkEstimator& link) {
  are_edges_silent_ = std::ranges::all_of(
      client_.get_edges(), [&](const EdgeConnection& edge) { return edge.is_silent(now); });
  const bool is_unreachable = transport.are_servers_unreachable(now);
  if (std::exchange(are_servers_unreachable_, is_unreachable) != is_unreachable) {
    output_.report_notice(
        is_unreachable ? PlayerNotice::servers_unreachable : PlayerNotice::servers_reachable,
        is_unreachable && lease_.is_active() ? overflow_url_ : "");
  }
  if (!lease_.is_active() || transport.is_testing_tcp()) return;
  if (const auto reason = transport.take_fallback_reason()) {
    output_.report_notice(PlayerNotice::tcp_fallback, *reason);
  }
  if (!std::exchange(is_downlink_slow_, link.is_insufficient()) && is_downlink_slow_) {
    output_.report_notice(PlayerNotice::downlink_too_slow,
                          "the connection delivers less than the stream's rate");
  }
}

bool StatusNotices::report_starvation() {
  if (is_starved_ == client_.get_planner().is_starved()) return false;
  is_starved_ = !is_starved_;
  output_.report_notice(is_starved_ ? PlayerNotice::starved : PlayerNotice::restored, {});
  return true;
}

std::optional<DenialCause> StatusNotices::find_session_denial(TimePoint now) const {
  if (!lease_.is_active()) return std::nullopt;
  const auto has_final_denial = [this](const Connection& server) {
    return has_current_denial(server, lease_) && ends_session(server.get_denial_cause());
  };
  bool has_edge_contact = false;
  for (const EdgeConnection& edge : client_.get_edges()) {
    if (has_final_denial(edge)) return edge.get_denial_cause();
    has_edge_contact |= edge.is_home && edge.is_established() && !edge.is_silent(now);
  }
  for (const Connection& scheduler : schedulers_) {
    if (has_final_denial(scheduler) &&
        (!has_edge_contact || now - scheduler.get_denial_time() >= edge_denial_timeout))
      return scheduler.get_denial_cause();
  }
  return std::nullopt;
}

void StatusNotices::report_session_denial(DenialCause cause) {
  denial_cause_ = cause;
  output_.report_notice(
      PlayerNotice::access_denied,
      fmt::format("a server ended the session: {}{}", get_denial_cause_name(cause),
                  cause == DenialCause::too_many_streams
                      ? " for this account (max_streams_per_account)"
                      : ""));
}

void StatusNotices::collect_metrics(MetricSink& sink) const {
  sink.add_count("player_access_denied", "1 while edges refuse the viewer token.",
                 is_denied() || (stream_error_ == StreamError::forbidden && !lease_.is_active()));
  sink.add_count("player_edges_silent", "1 while no edge answers the player's requests.",
                 are_edges_silent_);
  sink.add_count("player_starved", "1 while edges refuse stripes that the player lacks.",
                 is_starved_);
}

}  // namespace fogrelay::player
