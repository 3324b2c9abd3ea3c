#include "roles/edge/renditions/audience_survey.h"

#include <algorithm>

namespace fogrelay::edge {
namespace {

// Players that ignore their offers would otherwise take all the capacity for switches.
constexpr Duration decline_duration = 60s;
// Of the reserve for a cut, as for a raise. See journal/kickoff-admission.md.
constexpr double max_joining_share = 0.4;

void add_candidate(TimePoint now, const EdgeSession& session, Bitrate admitted_rate,
                   SwitchCandidate candidate, AudienceSurvey& survey) {
  const EdgeStream& stream = *session.track->stream;
  const EdgeTrack& track = *candidate.track;
  const std::size_t index = candidate.index = find_rendition_index(stream, track.mean_rate);
  const std::size_t limit_index =
      find_rendition_index(stream, session.max_rate, session.excluded_track_ids);
  const std::size_t entitled_index = std::max(
      limit_index, find_rendition_index(stream, admitted_rate, session.excluded_track_ids));
  candidate.excluded_track_ids = session.excluded_track_ids;
  const EdgeTrack& entitled_track = *stream.renditions[entitled_index];
  const auto add_to_list = [&](std::vector<SwitchCandidate>& list, std::size_t bound_index) {
    candidate.bound_index = bound_index;
    if (session.next_track == nullptr) list.push_back(candidate);
  };
  if (!track.is_live) {
    // The switch that offer_live_track offers waits for no capacity.
    survey.lowered_count += track.has_stopped_unseen() ? 0 : 1;
    return;
  }
  if (index > entitled_index && are_aligned(track, entitled_track)) {
    ++survey.lowered_count;
    survey.lowered_rate += track.get_stream_rate();
    return add_to_list(survey.lowered, entitled_index);
  }
  if (session.next_track != nullptr && session.track->mean_rate < entitled_track.mean_rate)
    ++survey.returning_count;
  survey.revocable_rate +=
      clamp_to_positive(track.get_stream_rate() - entitled_track.get_stream_rate());
  if (session.is_settling(now) || now - session.decline_time < decline_duration) return;
  if (index < entitled_index) add_to_list(survey.raised, entitled_index);
  if (index > limit_index) add_to_list(survey.raisable, limit_index);
}

}  // namespace

const EdgeTrack* SwitchCandidate::find_target(ByteRate level) const {
  const auto& renditions = track->stream->renditions;
  const bool is_upward = bound_index < index;
  const EdgeTrack* target = nullptr;
  for (std::size_t next_index = is_upward ? bound_index : index + 1;
       next_index <= (is_upward ? index - 1 : bound_index); ++next_index) {
    if (!are_aligned(*track, *renditions[next_index]) ||
        (next_index != bound_index &&
         std::ranges::count(excluded_track_ids, renditions[next_index]->id) > 0)) {
      continue;
    }
    target = renditions[next_index];
    if (target->get_stream_rate() <= level) break;
  }
  return target;
}

void AudienceSurvey::add_switch(const EdgeSession& session, ByteRate reserved_rate,
                                double edge_share) {
  const ByteRate change = session.next_track->get_stream_rate() - session.track->get_stream_rate();
  playing_change += change;
  headroom += reserved_rate - change * edge_share;
  switching_rate += clamp_to_positive(reserved_rate - clamp_to_positive(change) * edge_share);
  if (change < ByteRate{}) revoked_rate += session.next_track->get_stream_rate();
}

AudienceSurvey survey_audience(TimePoint now, const Ledger& ledger, PlayerSessions& sessions,
                               const TrackSwitcher& switcher, const JoinClasses& join_classes,
                               double fog_edge_share) {
  AudienceSurvey survey{.headroom = ledger.get_steady_headroom()};
  for (PeerIndex peer = 0; peer < sessions.get_direct_grants().size(); ++peer) {
    const EdgeSession& session = sessions.get_session(peer);
    if (!session.has_lease() || !session.is_home || !session.track->has_live_stream()) continue;
    const Bitrate admitted_rate = sessions.get_admitted_track(session).mean_rate;
    survey.below_count += session.track->mean_rate < admitted_rate ? 1 : 0;
    survey.above_count += session.track->mean_rate > admitted_rate ? 1 : 0;
    survey.direct_viewer_count += session.join_class >= JoinClass::fog_unreachable ? 1 : 0;

    const Usage& usage = session.supply.get_usage();
    const std::uint32_t direct_count = usage.stripe_counts.direct;
    // The searches that have failed in a fault do not predict a return on a complete set of nodes.
    const bool is_returning =
        session.source_count == data_stripe_count && session.track->mean_rate < admitted_rate;
    const double class_share =
        join_classes.is_expensive(session.join_class) && !is_returning ? 1 : fog_edge_share;
    const double edge_share = std::max(class_share, 1.0 * direct_count / data_stripe_count);
    if (session.is_settling(now) && !session.has_shortfall()) {
      const ByteRate present_rate = ledger.get_stripe_rate(usage.track_id) * usage.weight *
                                    (direct_count + usage.stripe_counts.unfilled);
      ByteRate settled_rate =
          (session.track->get_stream_rate() - session.previous_fog_rate) * class_share;
      // The result of the player's own search replaces the estimate from its class.
      if (session.is_streaming() && !session.is_searching)
        settled_rate = std::min(settled_rate, present_rate);
      survey.headroom += present_rate - settled_rate;
      (session.is_switching(now) ? survey.switching_rate : survey.joining_rate) +=
          clamp_to_positive(present_rate - clamp_to_positive(settled_rate));
    }
    if (session.next_track != nullptr)
      survey.add_switch(session, switcher.get_pending_rate(peer), edge_share);
    if (!session.is_streaming() || now - session.renewal_time > renewal_timeout) continue;
    add_candidate(now, session, admitted_rate,
                  {.peer = peer,
                   .track = session.next_track != nullptr ? session.next_track : session.track,
                   .switch_time = session.switch_time,
                   .edge_share = edge_share,
                   .direct_count = direct_count,
                   .source_count = session.source_count},
                  survey);
  }
  survey.joining_rate =
      std::min({survey.joining_rate + ledger.get_repair_burst(), ledger.get_idle_fog_rate(),
                ledger.get_reserve() * max_joining_share});
  for (std::vector<SwitchCandidate>* list : {&survey.lowered, &survey.raisable, &survey.raised}) {
    std::ranges::sort(*list, {}, [](const SwitchCandidate& candidate) {
      return std::tuple{candidate.track->mean_rate, candidate.edge_share, candidate.direct_count,
                        candidate.switch_time, candidate.peer};
    });
  }
  return survey;
}

}  // namespace fogrelay::edge
