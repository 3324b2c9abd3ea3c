#include "roles/edge/players/stream_limiter.h"

#include "wire/credentials.h"

namespace fogrelay::edge {
namespace {

// The edge's clock triggers the claims, so a session that sends nothing is still charged.
constexpr PeerIndex slice_count = 30;
constexpr Duration slice_interval = stream_claim_interval / slice_count;

ByteView get_lease_bytes(const ControlMessage& message) {
  return std::visit(
      [](const auto& content) -> ByteView {
        if constexpr (requires { ByteView{content.lease}; }) return content.lease;
        return {};
      },
      message);
}

}  // namespace

StreamLimiter::StreamLimiter(EdgeContext& context, PlayerSessions& sessions)
    : context_(context), sessions_(sessions) {
  for (const std::string& account : context.config.unlimited_accounts)
    unlimited_viewer_ids_.insert(context.config.keys->derive_viewer_id(account));
}

bool StreamLimiter::accept_message(TimePoint now, PeerIndex peer, const ControlMessage& message) {
  EdgeSession& session = sessions_.get_session(peer);
  const auto* update = std::get_if<PlayerUpdate>(&message);
  if (session.has_lease() && update == nullptr) return true;
  const std::uint64_t viewer_id = context_.server.get_peer(peer).id;
  // The session verifies the lease when it adopts it. An admission replaces this player id.
  const std::optional<Lease> lease = parse_lease(get_lease_bytes(message));
  if (lease && !session.has_lease()) {
    session.lease_issuer.player_id = lease->player_id;
    session.throttle_end_time = blocks_.get_throttle_end_time(viewer_id, lease->player_id);
  }
  StreamVerdict verdict =
      lease ? blocks_.find_verdict(viewer_id, lease->player_id) : StreamVerdict::none;
  if (update != nullptr && verdict == StreamVerdict::none) {
    const bool is_blocked_join = blocks_.blocks_admission(viewer_id) && !session.has_lease() &&
                                 !sessions_.was_admitted(now, peer, update->lease);
    verdict = is_blocked_join ? StreamVerdict::too_many_starts
                              : blocks_.find_verdict(viewer_id, update->player_id);
  }
  if (verdict != StreamVerdict::none) enforce_verdict(now, peer, verdict);
  return verdict == StreamVerdict::none;
}

void StreamLimiter::handle_verdict(TimePoint now, const StreamClaim& claim) {
  blocks_.add_verdict(now, claim);
  const PeerIndex peer = claim.session_index;
  // The index may belong to another channel by now.
  if (peer < sessions_.get_session_count() && sessions_.get_session(peer).has_lease() &&
      sessions_.get_session(peer).lease_issuer.player_id == claim.player_id &&
      context_.server.get_peer(peer).id == claim.viewer_id) {
    if (claim.verdict == StreamVerdict::excess_stripes)
      return throttle_session(now, peer, now + claim.throttle_ms * 1ms);
    enforce_verdict(now, peer, claim.verdict);
  }
}

void StreamLimiter::throttle_session(TimePoint now, PeerIndex peer, TimePoint end_time) {
  EdgeSession& session = sessions_.get_session(peer);
  session.throttle_end_time = end_time;
  if (session.is_home || session.direct_mask == 0) return;
  sessions_.release_direct_stripes(now, peer);
  session.refusal_end_time = end_time;
  context_.send_message(peer, sessions_.make_status(now, peer));
}

// A denial stops an unmodified player for good. An overused lease only loses this edge.
void StreamLimiter::enforce_verdict(TimePoint now, PeerIndex peer, StreamVerdict verdict) {
  sessions_.apply_event(now, peer, event::End{});
  if (verdict != StreamVerdict::overused_lease)
    context_.server.deny_channel(now, peer, DenialCause::too_many_streams);
}

std::vector<RunningStream> StreamLimiter::collect_claims(TimePoint now) {
  if (now < slice_time_) return {};
  slice_time_ = std::max(slice_time_ + slice_interval, now);
  slice_index_ = (slice_index_ + 1) % slice_count;
  if (slice_index_ == 0) blocks_.remove_expired(now);
  std::vector<RunningStream> streams;
  for (PeerIndex peer = slice_index_; peer < sessions_.get_session_count(); peer += slice_count) {
    EdgeSession& session = sessions_.get_session(peer);
    if (!session.has_lease()) continue;
    const std::uint64_t viewer_id = context_.server.get_peer(peer).id;
    const std::optional<RunningStream> stream = session.stream_evidence.take_claim(
        now,
        {.viewer_id = viewer_id,
         .player_id = session.lease_issuer.player_id,
         .session_index = peer,
         .is_home = session.is_home,
         .max_stream_count =
             unlimited_viewer_ids_.contains(viewer_id) ? 0 : context_.config.max_stream_count},
        session.track->meter.get_planning_cost().chunk_interval);
    if (stream) streams.push_back(*stream);
  }
  return streams;
}

}  // namespace fogrelay::edge
