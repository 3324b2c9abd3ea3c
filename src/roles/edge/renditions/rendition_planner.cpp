#include "roles/edge/renditions/rendition_planner.h"

#include <algorithm>
#include <ranges>

#include "policy/join_room.h"

namespace fogrelay::edge {
namespace {

constexpr Duration growth_window = 3s;
constexpr Duration max_restore_wait = 6s;
constexpr Duration max_covered_wait = 3s;     // After it, the ledger has overestimated the supply.
constexpr Duration raise_pause = 4s;          // After get_routine_count revocations.
constexpr Duration shortage_duration = 3s;    // Longer than a player's renewal interval.
constexpr Duration node_start_duration = 2s;  // From its first feed until players have found it.
constexpr Duration cut_onset_duration = 3s;
// The other edges spend the same budget, and their reports lag.
constexpr double raise_gain = 0.5;
constexpr double max_idle_fog_utilization = 0.9;
constexpr double max_in_place_edge_share = 0.3;  // Above it, a raise reserves its whole stream.
// A large audience always has some players that are lowered or starved for causes of their own.
constexpr double routine_player_share = 0.02;
constexpr double min_idle_fog_share = 0.03;
constexpr double min_revocation_share = 0.15;  // Of the edge's capacity, for switches at one time.
constexpr double max_planned_repair_ratio = 0.05;  // More is a fault, or a small sample.
// An edge that could replace this share of its players' fog stripes needs no keyframe hold.
constexpr double max_replaced_fog_share = 0.5;
// A smaller edge refuses stripes without any failure, and its players would step down needlessly.
constexpr double min_hold_stream_count = 4;
// Up to max_idle_fog_utilization, the edge keeps this share of the increase of many switches.
constexpr double idle_fog_edge_share = 0.08;
// On a smaller edge, the demands of a few raises do not average out.
constexpr double min_overcommit_stream_count = 15;
// These are shares of the reserve.
constexpr double max_lent_share = 0.4;
constexpr double noise_share = 0.05;  // The headroom varies by this much by itself.
constexpr double min_cut_share = 0.25;
constexpr double cut_growth_share = 0.15;  // After the onset, as further nodes fail.
constexpr double max_cut_share = 0.75;

std::vector<ByteRate> list_rates(const EdgeStream& stream) {
  std::vector<ByteRate> rates(stream.renditions.size());
  std::ranges::transform(stream.renditions, rates.begin(), &EdgeTrack::get_stream_rate);
  return rates;
}

ByteRate to_byte_rate(Bitrate rate) { return {rate.get_bytes_per_second()}; }

}  // namespace

const EdgeTrack& RenditionPlanner::get_join_track(const EdgeSession& session) const {
  return *choose_join(session).track;
}

void RenditionPlanner::admit_player(TimePoint now, PeerIndex peer) {
  EdgeSession& session = sessions_.get_session(peer);
  const JoinChoice choice = choose_join(session);
  switcher_.set_track(now, peer, *choice.track);
  session.admitted_track_id = choice.admitted_track->id;
  session.switch_time = now;
  join_credit_ = choice.credit;
}

RenditionPlanner::JoinChoice RenditionPlanner::choose_join(const EdgeSession& session) const {
  const EdgeStream* stream = session.track->stream;
  // A player that rejoins has chunks to account for, so it continues on its track.
  if (!session.is_first_join || !session.track->has_live_stream()) {
    return {std::ranges::max(&sessions_.get_admitted_track(session), session.track, {},
                             &EdgeTrack::mean_rate),
            session.track, join_credit_};
  }
  if (session.admitted_track_id) {  // A restart has it from its predecessor.
    const EdgeTrack& admitted_track = sessions_.get_admitted_track(session);
    return {&admitted_track,
            limit_track(admitted_track, session.max_rate, session.excluded_track_ids),
            join_credit_};
  }
  const Ledger& ledger = context_.ledger;
  const std::vector<ByteRate> rates = list_rates(*stream);
  const Audience audience = estimate_audience();
  ByteRate budget = get_join_budget(rates, audience);
  if (expected_count_ > 0) {
    // A join that does not fit starts lower, and is raised when a revocation has made room.
    ByteRate free_rate = std::max(survey_.headroom, get_join_room());
    if (session.join_class >= JoinClass::fog_unreachable) {
      // The edge must also keep the reserve for the fog slots that the expected audience will fill.
      const ByteRate expected_rate =
          budget * std::max(0.0, audience.expected_count - audience.player_count) *
          get_own_share(audience);
      const ByteRate idle_rate =
          clamp_to_positive(ledger.get_player_supply() - ledger.get_rates().fog);
      free_rate = survey_.headroom - ledger.get_growth_reserve(std::min(idle_rate, expected_rate));
      if (session.join_class == JoinClass::edge_only)
        free_rate = std::min(free_rate, ledger.get_edge_only_room());
      free_rate = get_direct_entitlement(free_rate, survey_.direct_viewer_count, audience);
    }
    // The headroom includes what is kept for other edges, which a delayed player cannot wait for.
    if (session.is_queued() && session.find_queue_entry()->is_delayed) {
      free_rate =
          std::min(free_rate, std::max(ledger.get_budget(Demand::join).rate, get_join_room()));
    }
    if (free_rate < budget) budget = rates[find_rendition(rates, free_rate)];
  }
  const std::size_t index = choose_join_rendition(rates, budget, join_credit_);
  // A rendition that the device cannot decode is never claimed, so it is not reserved.
  return {limit_track(*stream->renditions[index], {}, session.excluded_track_ids),
          stream->renditions[std::max(
              index, find_rendition_index(*stream, session.max_rate, session.excluded_track_ids))],
          join_credit_ + budget - rates[index]};
}

ByteRate RenditionPlanner::get_join_room() const {
  const Ledger& ledger = context_.ledger;
  return std::min(survey_.revocable_rate, ledger.get_reserve() * min_cut_share) +
         std::min(ByteRate{}, ledger.get_headroom() + cut_rate_);
}

std::optional<AudienceReport> RenditionPlanner::get_report() const {
  if (!context_.tracks.has_ladder()) return std::nullopt;
  const Ledger& ledger = context_.ledger;
  const StripeUsage<ByteRate>& rates = ledger.get_rates();
  return AudienceReport{.edge_rate = (ledger.get_admission_capacity() - rates.feed).to_bitrate(),
                        .fog_rate = rates.supply.to_bitrate(),
                        .admitted_rate = rates.entitled.to_bitrate(),
                        .playing_rate = (rates.playing + survey_.playing_change).to_bitrate(),
                        .lowered_rate = survey_.lowered_rate.to_bitrate(),
                        .lowered_count = survey_.lowered_count,
                        .waiting_count = waiting_count_,
                        .idle_rate = survey_.lowered_count > 0
                                         ? Bitrate{}
                                         : ledger.get_budget(Demand::restore).rate.to_bitrate(),
                        .covered_count = is_restoration_covered_ ? survey_.lowered_count : 0,
                        .blocked_count = static_cast<std::uint32_t>(ledger.get_starved_count()) +
                                         (is_restoration_blocked_ ? survey_.lowered_count : 0)};
}

std::uint32_t RenditionPlanner::count_overdue_returns(TimePoint now) const {
  return now - restored_time_ < max_covered_wait ? 0 : survey_.returning_count;
}

ByteRate RenditionPlanner::estimate_capacity(double cut_ratio) const {
  const AudienceReport own = get_report().value_or(AudienceReport{});
  const double repair_ratio =
      std::max(context_.settings.repair_reserve,
               std::min(context_.ledger.get_repair_ratio(), max_planned_repair_ratio));
  return get_viewer_capacity(to_byte_rate(own.edge_rate) + to_byte_rate(remote_.report.edge_rate),
                             to_byte_rate(own.fog_rate) + to_byte_rate(remote_.report.fog_rate),
                             cut_ratio, repair_ratio);
}

Audience RenditionPlanner::estimate_audience() const {
  const Ledger& ledger = context_.ledger;
  const AudienceReport own = get_report().value_or(AudienceReport{});
  const auto sum_rates = [&](Bitrate AudienceReport::*rate) {
    return to_byte_rate(own.*rate) + to_byte_rate(remote_.report.*rate);
  };
  return {.capacity = estimate_capacity(ledger.get_cut_ratio()),
          .admitted_rate = sum_rates(&AudienceReport::admitted_rate),
          .playing_rate = sum_rates(&AudienceReport::playing_rate),
          .lowered_rate = sum_rates(&AudienceReport::lowered_rate),
          .join_rate = join_rate_,
          .player_count = ledger.get_lease_count() + remote_.player_count,
          .expected_count = static_cast<double>(expected_count_),
          .lowered_count = 1.0 * own.lowered_count + remote_.report.lowered_count,
          .waiting_count = 1.0 * own.waiting_count + remote_.report.waiting_count};
}

double RenditionPlanner::get_own_share(const Audience& audience) const {
  return context_.ledger.get_lease_count() / std::max(1.0, audience.player_count);
}

double RenditionPlanner::get_routine_count() const {
  return context_.ledger.get_lease_count() * routine_player_share;
}

ByteRate RenditionPlanner::get_routine_rate(const Audience& audience) const {
  const double count = 1.0 * survey_.lowered_count + context_.ledger.get_starved_count();
  return audience.get_mean_entitlement() * std::min(count, std::ceil(get_routine_count()));
}

// A burst of repairs or a short reserve lowers the estimate, but no entitlement waits for a
// reserve.
ByteRate RenditionPlanner::get_entitled_capacity(const Audience& audience) const {
  const ByteRate fog_rate =
      context_.ledger.get_rates().supply + to_byte_rate(remote_.report.fog_rate);
  return std::max(audience.capacity, fog_rate * max_idle_fog_utilization);
}

ByteRate RenditionPlanner::get_restore_capacity(const Audience& audience) const {
  const Ledger& ledger = context_.ledger;
  return get_entitled_capacity(audience) +
         ledger.get_reserve() *
             (max_cut_share * audience.player_count / std::max(1, ledger.get_lease_count()));
}

bool RenditionPlanner::has_shortfall(const Audience& audience) const {
  if (audience.lowered_count > audience.player_count * routine_player_share &&
      audience.playing_rate + audience.get_restoration_rate() > get_restore_capacity(audience)) {
    return true;
  }
  // Blocked players prove that nothing is free, whatever the estimates say.
  const double own_count = get_report().value_or(AudienceReport{}).blocked_count;
  return own_count > get_routine_count() ||
         own_count + remote_.report.blocked_count > audience.player_count * routine_player_share;
}

bool RenditionPlanner::has_idle_fog() const {
  const Ledger& ledger = context_.ledger;
  return ledger.get_rates().fog < ledger.get_player_supply() * (1 - min_idle_fog_share);
}

ByteRate RenditionPlanner::get_own_raise_budget(const Audience& audience,
                                                const EdgeTrack& track) const {
  const Ledger& ledger = context_.ledger;
  const double kept_share = can_overcommit() ? 1 - max_lent_share : 1;
  Audience raised_audience = audience;
  raised_audience.capacity = estimate_capacity(ledger.get_cut_ratio() * kept_share);
  return get_raise_budget(raised_audience, track.stream->renditions.back()->get_stream_rate()) *
         get_own_share(audience);
}

// A revocation needs nothing but a keyframe, so no state of the edge blocks it.
void RenditionPlanner::plan_switches(TimePoint now, std::size_t waiting_count) {
  if (context_.tracks.get_tracks().size() == 1) return;
  update_step_down();
  measure_supply(now);
  Audience audience = estimate_audience();
  // The estimate of the capacity may count fog slots that are out of reach. The headroom does not.
  const ByteRate spare_rate = (audience.capacity - audience.playing_rate) * get_own_share(audience);
  switcher_.update_switches(now, std::min(spare_rate * raise_gain, survey_.headroom));
  const bool are_switches_cheap =
      (can_overcommit() || static_cast<double>(survey_.below_count) > get_routine_count()) &&
      get_fog_utilization({}) <= max_idle_fog_utilization;
  survey_ = survey_audience(now, context_.ledger, sessions_, switcher_, join_classes_,
                            are_switches_cheap ? idle_fog_edge_share : cheap_edge_share);
  context_.ledger.set_switching_rate(survey_.get_temporary_rate());
  measure_growth(now);
  update_cut_rate(now);
  const bool is_full = survey_.headroom < context_.tracks.get_largest_track().get_stream_rate();
  waiting_count_ = is_full ? static_cast<std::uint32_t>(waiting_count) : 0;
  audience = estimate_audience();
  if (survey_.lowered_count > get_routine_count() || has_shortfall(audience))
    shortage_end_time_ = now + shortage_duration;
  // The players step down by themselves, and each further offer costs CPU time.
  if (context_.surge.lacks_capacity(now)) {
    progress_time_ = now;
    return;
  }
  if (!context_.surge.is_loss_recent(now)) restore_players(now);
  if (survey_.lowered_count == 0) {
    progress_time_ = now;
    if (survey_.returning_count <= get_routine_count()) restored_time_ = now;
  }
  is_restoration_blocked_ = now - progress_time_ > max_covered_wait;
  is_restoration_covered_ =
      now - restored_time_ < max_covered_wait &&
      context_.ledger.get_claimed_rate() <= context_.ledger.get_admission_capacity();
  audience = estimate_audience();
  revoke_raises(now, audience);
  const bool has_prior_claims =
      has_shortfall(audience) || waiting_count_ > 0 || survey_.lowered_count > get_routine_count();
  if (!has_prior_claims && !context_.surge.has_surge(now)) raise_players(now, audience);
}

bool RenditionPlanner::can_overcommit() const {
  return context_.should_hold_keyframes &&
         context_.ledger.get_capacity() >=
             context_.tracks.get_largest_track().get_stream_rate() * min_overcommit_stream_count;
}

void RenditionPlanner::update_step_down() {
  Ledger& ledger = context_.ledger;
  context_.should_hold_keyframes =
      !context_.settings.low_delay &&
      ledger.get_capacity() >=
          context_.tracks.get_largest_track().get_stream_rate() * min_hold_stream_count &&
      ledger.get_rates().fog * max_replaced_fog_share > ledger.get_capacity() - ledger.get_load();
  ledger.set_lent_reserve(std::min(get_lendable_reserve(), survey_.revocable_rate / 2));
}

ByteRate RenditionPlanner::get_lendable_reserve() const {
  return can_overcommit() ? context_.ledger.get_whole_reserve() * max_lent_share : ByteRate{};
}

void RenditionPlanner::measure_growth(TimePoint now) {
  const double player_count = context_.ledger.get_lease_count() + remote_.player_count;
  player_counts_.emplace_back(now, player_count);
  while (now - player_counts_.front().first > growth_window) player_counts_.pop_front();
  const auto measure_rate = [&](Duration window) {
    const auto first = std::ranges::lower_bound(player_counts_, now - window, {},
                                                &std::pair<TimePoint, double>::first);
    return (player_count - first->second) / to_seconds(window);
  };
  // The short window shows the end of a kickoff early, and its noise must not lower the rate.
  join_rate_ = std::min(measure_rate(growth_window), 2 * measure_rate(growth_window / 3));
}

void RenditionPlanner::measure_supply(TimePoint now) {
  supply_samples_.emplace_back(now, context_.ledger.get_player_supply());
  while (now - supply_samples_.front().first > node_start_duration) supply_samples_.pop_front();
}

// The reserve exists for a sudden cut, so no raise is revoked for that. A deficit that grows
// afterwards is a gradual loss of supply, which would exceed any reserve.
void RenditionPlanner::update_cut_rate(TimePoint now) {
  const ByteRate reserve = context_.ledger.get_reserve();
  const ByteRate deficit = ByteRate{} - survey_.headroom;
  if (deficit <= reserve * noise_share) surplus_time_ = now;
  if (now - surplus_time_ > max_cut_duration) {
    cut_rate_ = {};
  } else if (now - surplus_time_ <= cut_onset_duration) {
    cut_rate_ = deficit > reserve * min_cut_share
                    ? std::min(reserve * max_cut_share, deficit + reserve * cut_growth_share)
                    : ByteRate{};
  }
}

double RenditionPlanner::get_fog_utilization(ByteRate increase) const {
  const StripeUsage<ByteRate>& rates = context_.ledger.get_rates();
  return (rates.playing - rates.direct + survey_.playing_change + increase) /
         std::max(ByteRate{1}, std::ranges::min(std::views::values(supply_samples_)));
}

// Together, the fog nodes go on carrying what the player had from them.
double RenditionPlanner::get_switch_share(const SwitchCandidate& candidate,
                                          const EdgeTrack& target) const {
  const ByteRate increase = target.get_stream_rate() - candidate.track->get_stream_rate();
  const double refused_share =
      get_refused_share(get_fog_utilization(increase)) * (increase / target.get_stream_rate());
  return 1 - (1 - refused_share) * candidate.source_count / data_stripe_count;
}

void RenditionPlanner::restore_players(TimePoint now) {
  const Ledger& ledger = context_.ledger;
  Audience audience = estimate_audience();
  audience.capacity = get_entitled_capacity(audience);
  ByteRate spare_rate = audience.capacity - audience.playing_rate;
  const ByteRate mean_level = get_restore_level(audience);
  ByteRate credit;  // What the earlier candidates have left of mean_level.
  audience.capacity = get_restore_capacity(audience);
  const ByteRate level = get_restore_level(audience);
  const bool is_behind = ledger.get_starved_count() > get_routine_count() ||
                         context_.get_excess_backlog() > context_.settings.playout_deadline / 8;
  for (const SwitchCandidate& candidate : survey_.lowered) {
    const bool has_waited = now - candidate.switch_time > max_restore_wait;
    // Alternating between the two renditions around mean_level saves most players a second switch.
    const EdgeTrack* target = candidate.find_target(std::max(level, mean_level + credit));
    // Feeds can keep one edge behind indefinitely, while the others have room.
    if (target == nullptr || (is_behind && !has_waited)) continue;
    // Such a switch depends on prompt answers of the edge, which no revocation would provide.
    if (candidate.source_count == 0 && context_.surge.has_surge(now) && !has_waited) {
      progress_time_ = now;
      continue;
    }
    // If the supply carries the restored player, its switch may take the whole reserve.
    const ByteRate unfilled_rate = ledger.get_rates().unfilled;
    const ByteRate increase = target->get_stream_rate() - candidate.track->get_stream_rate();
    const bool is_covered = increase <= spare_rate;
    const double edge_share = is_covered && !is_behind ? get_switch_share(candidate, *target) : 1;
    ByteRate free_rate = is_covered ? ledger.get_budget(Demand::ordinary_grant).rate - unfilled_rate
                                    : ledger.get_budget(Demand::restore).rate;
    // On a small edge, a switch also needs what other edges can grant. Others may be first to take
    // the fog slots that the player leaves, so those count only if it has no other prospect.
    if (unfilled_rate < ByteRate{1}) {
      const Usage& usage = sessions_.get_session(candidate.peer).supply.get_usage();
      free_rate +=
          to_byte_rate(remote_.report.idle_rate) * (has_waited ? 1 : get_own_share(audience)) +
          ledger.get_stripe_rate(usage.track_id) * (has_waited ? usage.stripe_counts.fog : 0);
    }
    if (switcher_.get_reserved_rate(candidate.peer, *target, edge_share) > free_rate) return;
    start_switch(now, candidate, *target, edge_share);
    progress_time_ = now;
    spare_rate -= increase;
    credit = clamp_to_positive(credit + mean_level - target->get_stream_rate());
    if (target != target->stream->renditions[candidate.bound_index]) continue;
    --survey_.lowered_count;
    ++survey_.returning_count;
    survey_.lowered_rate -= candidate.track->get_stream_rate();
  }
}

// A cut that takes the whole reserve leaves no egress with which its backlog could drain.
ByteRate RenditionPlanner::get_drain_rate(TimePoint now) const {
  const Duration backlog = context_.get_excess_backlog();
  if (!context_.surge.has_surge(now) || backlog <= get_backlog_budget(context_.settings) / 2)
    return {};
  return context_.ledger.get_capacity() *
         (to_seconds(backlog) / to_seconds(context_.settings.playout_deadline));
}

ByteRate RenditionPlanner::get_revocation_demand(TimePoint now, const Audience& audience) const {
  const Ledger& ledger = context_.ledger;
  const double own_share = get_own_share(audience);
  const ByteRate mean_rate = audience.get_mean_entitlement();
  ByteRate needed_rate = mean_rate * waiting_count_;
  if (!has_idle_fog()) {
    for (const SwitchCandidate& candidate : survey_.raisable) {
      if (!survey_.is_far_below(candidate)) break;
      if (const EdgeTrack* target = candidate.find_target({}))
        needed_rate += target->get_stream_rate() - candidate.track->get_stream_rate();
    }
  }
  // Revocations during the onset of a cut would make it look like a gradual loss.
  const double tolerated_share =
      now - surplus_time_ <= cut_onset_duration ? max_cut_share : noise_share;
  const ByteRate tolerated_rate =
      ledger.get_reserve() *
      (needed_rate > ledger.get_reserve() * noise_share ? 0 : tolerated_share);
  needed_rate += get_routine_rate(audience);
  const double shortfall_count =
      has_shortfall(audience)
          ? std::max(1.0, audience.lowered_count * own_share + ledger.get_starved_count())
          : 0;
  return std::max({needed_rate - survey_.headroom - std::max(cut_rate_, tolerated_rate),
                   get_drain_rate(now) + std::min(ByteRate{}, survey_.playing_change),
                   mean_rate * shortfall_count + std::min(ByteRate{}, survey_.playing_change),
                   ByteRate{} - get_own_raise_budget(audience, *survey_.raised.back().track)});
}

void RenditionPlanner::revoke_raises(TimePoint now, const Audience& audience) {
  if (survey_.raised.empty()) return;
  ByteRate demand = get_revocation_demand(now, audience);
  if (demand <= ByteRate{}) return;
  const Ledger& ledger = context_.ledger;
  const ByteRate level =
      has_shortfall(audience)
          ? ByteRate{}
          : audience.capacity / std::max(1.0, audience.player_count + audience.waiting_count);
  std::vector<SwitchCandidate> candidates = survey_.raised;
  if (has_idle_fog() && survey_.headroom < ByteRate{})
    std::ranges::stable_sort(candidates, {}, &SwitchCandidate::edge_share);
  // A revocation frees more than it takes, so only its catch-up limits how many run at once. It may
  // put as many players at risk as are starved already.
  const ByteRate max_rate =
      std::max({ledger.get_budget(Demand::ordinary_grant).rate / 2,
                ledger.get_capacity() * min_revocation_share, get_drain_rate(now) * 2,
                audience.get_mean_entitlement() * ledger.get_starved_count()});
  for (const SwitchCandidate& candidate : std::views::reverse(candidates)) {
    const EdgeTrack* target = candidate.find_target(level);
    if (target == nullptr) continue;
    if (demand <= ByteRate{} || survey_.revoked_rate > max_rate) return;
    start_switch(now, candidate, *target);
    demand -= candidate.track->get_stream_rate() - target->get_stream_rate();
    raise_start_time_ = std::min(
        now + raise_pause, std::max(now, raise_start_time_) +
                               scale_duration(raise_pause, 1 / std::max(1.0, get_routine_count())));
    shortage_end_time_ = now + 2 * shortage_duration;
  }
}

// Feeds can leave a small edge less than the whole stream that a switch reserves. A lone switch
// needs only half of it here, beyond the feeds that it adds, if another edge could grant the rest.
ByteRate RenditionPlanner::get_raise_room(const EdgeTrack& target) const {
  const Ledger& ledger = context_.ledger;
  const ByteRate own_rate = ledger.get_budget(Demand::raise).rate;
  if (ledger.get_rates().unfilled >= ByteRate{1}) return own_rate;
  const ByteRate feed_rate = ledger.get_missing_feed_rate(target.id);
  const double other_edge_count =
      std::max(1.0, static_cast<double>(context_.config.cluster->sites.size()) - 1);
  const ByteRate other_rate = to_byte_rate(remote_.report.idle_rate) / other_edge_count;
  return std::max(own_rate, own_rate + std::min(own_rate, other_rate) - feed_rate * 2);
}

void RenditionPlanner::raise_players(TimePoint now, const Audience& audience) {
  if (survey_.raisable.empty()) return;
  const Ledger& ledger = context_.ledger;
  ByteRate budget =
      now < raise_start_time_
          ? ByteRate{}
          : get_own_raise_budget(audience, *survey_.raisable.front().track) * raise_gain;
  const ByteRate level = audience.capacity / std::max(1.0, audience.player_count);
  // A raise on idle fog slots costs the edge a small fraction of one with direct stripes.
  const auto fog_player_count = std::ranges::count_if(
      survey_.raisable, [](const SwitchCandidate& candidate) { return candidate.edge_share < 1; });
  const bool prefers_fog =
      has_idle_fog() && static_cast<double>(fog_player_count) > get_routine_count();
  // Such a raise also lends more than it takes. Otherwise none would follow a failure's
  // revocations.
  const ByteRate unlent_rate =
      prefers_fog ? clamp_to_positive(get_lendable_reserve() - ledger.get_whole_reserve() +
                                      ledger.get_reserve())
                  : ByteRate{};
  for (const SwitchCandidate& candidate : survey_.raisable) {
    if (prefers_fog && candidate.edge_share >= 1) continue;
    const bool is_far_below = survey_.is_far_below(candidate);
    if (!is_far_below && budget <= ByteRate{}) return;
    // At least one join must still fit, unless revocations have been made for this raise.
    const ByteRate free_rate =
        survey_.headroom - get_routine_rate(audience) +
        (candidate.edge_share <= max_in_place_edge_share ? unlent_rate : ByteRate{}) +
        (is_far_below ? cut_rate_
                      : ByteRate{} - candidate.track->stream->renditions.back()->get_stream_rate());
    const auto get_increase = [&](const EdgeTrack* target) {
      return target->get_stream_rate() - candidate.track->get_stream_rate();
    };
    const auto has_room = [&](const EdgeTrack* target) {
      return target != nullptr && get_increase(target) * candidate.edge_share <= free_rate;
    };
    const EdgeTrack* target = candidate.find_target(level);
    if (!has_room(target)) target = candidate.find_target({});
    if (!has_room(target) || sessions_.get_session(candidate.peer).next_track != nullptr) continue;
    // During a cut, the audience is levelled with half of what the cut has left.
    const ByteRate max_rate =
        is_far_below && cut_rate_ > ByteRate{}
            ? ledger.get_budget(Demand::drain).rate / 2 - survey_.switching_rate
            : get_raise_room(*target);
    const double edge_share = can_overcommit() && candidate.edge_share <= max_in_place_edge_share
                                  ? get_switch_share(candidate, *target)
                                  : 1;
    if (switcher_.get_reserved_rate(candidate.peer, *target, edge_share) > max_rate) return;
    start_switch(now, candidate, *target, edge_share);
    budget -= get_increase(target);
  }
}

void RenditionPlanner::start_switch(TimePoint now, const SwitchCandidate& candidate,
                                    const EdgeTrack& target, double edge_share) {
  switcher_.offer_switch(now, candidate.peer, target, edge_share);
  const ByteRate reserved_rate = switcher_.get_pending_rate(candidate.peer);
  survey_.headroom -= reserved_rate;
  survey_.add_switch(sessions_.get_session(candidate.peer), reserved_rate, candidate.edge_share);
  context_.ledger.set_switching_rate(survey_.get_temporary_rate());
}

void RenditionPlanner::collect_metrics(MetricSink& sink) const {
  sink.add_count("edge_expected_viewers", "The audience forecast for the cluster, or 0.",
                 expected_count_);
  sink.add_count("edge_players_lowered", "Players below the rendition that they were admitted to.",
                 survey_.below_count);
  sink.add_count("edge_players_raised", "Players above the rendition that they were admitted to.",
                 survey_.above_count);
  sink.add_count("edge_rendition_switches_total", "Changes of rendition by this edge's players.",
                 switcher_.get_switch_count());
}

}  // namespace fogrelay::edge
