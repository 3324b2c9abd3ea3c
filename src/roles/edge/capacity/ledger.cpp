#include "roles/edge/capacity/ledger.h"

#include <algorithm>
#include <cmath>

#include "base/invariant.h"
#include "base/stripes.h"

namespace fogrelay::edge {
namespace {

constexpr std::size_t max_repair_sample_count = 11;
constexpr double max_grant_repair_ratio = 0.03;
constexpr double max_paused_share = 0.5;      // Of the reserve.
constexpr double min_playing_share = 0.95;    // Of the entitlements.
constexpr double max_held_share = 0.1;        // Of the entitlements.
constexpr double certain_supply_share = 0.9;  // NATs may keep a player from the remainder.
// For a player that reaches every node. It still needs 20 distinct stripes.
constexpr double reachable_supply_share = 0.98;
// While a rendition is stopped, no load tests the supply, part of which may be overstated or out of
// the audience's reach.
constexpr double untested_supply_share = 0.75;
// Excess repairs stop below the load at which an edge counts as saturated and joins stop.
constexpr double max_excess_repair_utilization = 0.85;
constexpr Duration report_delay = 2500ms;  // A player's renewal, and an edge's report.
constexpr Duration successor_duration = 8s;
constexpr Duration renewal_resolution = 250ms;

}  // namespace

Reservation& Reservation::operator=(Reservation&& other) noexcept {
  if (ledger_ != nullptr) ledger_->replace_usage(*this, {});
  ledger_ = std::exchange(other.ledger_, nullptr);
  usage_ = std::exchange(other.usage_, {});
  return *this;
}

Reservation::~Reservation() {
  if (ledger_ != nullptr) ledger_->replace_usage(*this, {});
}

bool Ledger::try_reserve(Demand demand, std::span<Reservation> reservations,
                         std::span<const Usage> usages, ByteRate kept_rate) {
  ByteRate increase;
  for (const Usage& usage : usages) increase += get_egress_rate(usage);
  for (const Reservation& reservation : reservations)
    increase -= get_egress_rate(reservation.usage_);
  if (increase > ByteRate{} && increase > get_budget(demand).rate - kept_rate) return false;
  for (std::size_t index = 0; index < usages.size(); ++index)
    change_usage(reservations[index], usages[index]);
  check_invariant(increase <= ByteRate{} || rates_.feed + rates_.direct <= capacity_,
                  "feeds and direct stripes grow only within the capacity");
  return true;
}

void Ledger::update_usage(Reservation& reservation, const Usage& usage) {
  const auto count_egress = [&](const Usage& term) {
    return term.track_id == usage.track_id ? term.stripe_counts.feed + term.stripe_counts.direct
                                           : 0;
  };
  check_invariant(count_egress(usage) <= count_egress(reservation.usage_),
                  "only try_reserve adds feeds and direct stripes");
  change_usage(reservation, usage);
}

bool Ledger::try_reserve_excess_repair(TimePoint now, double wire_size) {
  // The bucket may go into debt by one request, which an edge of a few streams needs.
  if (excess_repair_bucket_.get_token_count(now) <= 0) return false;
  excess_repair_bucket_.consume_tokens(now, wire_size);
  return true;
}

void Ledger::change_usage(Reservation& reservation, const Usage& usage) {
  const StripeUsage<std::uint32_t>& before = reservation.usage_.stripe_counts;
  const StripeUsage<std::uint32_t>& after = usage.stripe_counts;
  // A settled player's new fog slots may be those of a leaver, whose edge has yet to report its
  // hold.
  const bool may_have_moved = after.feed < before.feed ||
                              (after.playing < before.playing && before.fog > 0) ||
                              (after.direct < before.direct &&
                               (usage.is_settled || after.fog + after.direct < data_stripe_count));
  const ByteRate committed_rate = may_have_moved ? get_committed() : ByteRate{};
  // A client that comes and goes is counted once.
  moved_rate_ =
      clamp_to_positive(moved_rate_ - clamp_to_positive(get_egress_rate(usage) -
                                                        get_egress_rate(reservation.usage_)));
  replace_usage(reservation, usage);
  if (may_have_moved) moved_rate_ += clamp_to_positive(committed_rate - get_committed());
}

void Ledger::replace_usage(Reservation& reservation, const Usage& usage) {
  const ByteRate playing_rate = rates_.playing;
  add_usage(reservation.usage_, -1);
  add_usage(usage, 1);
  reservation.ledger_ = this;
  reservation.usage_ = usage;
  update_rates();
  // A join, a raise and a lease from another edge all take what leavers have freed.
  const ByteRate growth = clamp_to_positive(rates_.playing - playing_rate);
  successor_rate_ = clamp_to_positive(successor_rate_ - growth);
  joined_rate_ += growth;
}

void Ledger::add_usage(const Usage& usage, int sign) {
  TrackTotal& total = track_totals_[usage.track_id];
  total.weighted_counts.add_usage(usage.stripe_counts, sign * usage.weight);
  const int lease_count = usage.stripe_counts.playing > 0 ? sign : 0;
  total.lease_count += lease_count;
  lease_count_ += lease_count;
  shortfall_count_ += usage.shortfall != Shortfall::none ? sign : 0;
  withdrawal_count_ += usage.shortfall == Shortfall::withdrawn ? sign : 0;
  starved_count_ += usage.shortfall != Shortfall::none ? lease_count : 0;
  if (lease_count == 0) return;
  lease_counts_by_class_.at(static_cast<std::size_t>(usage.join_class)) += sign;
  const std::int64_t index = usage.renewal_time.time_since_epoch() / renewal_resolution;
  lease_counts_by_renewal_[index] += sign;
  if (lease_counts_by_renewal_[index] == 0) lease_counts_by_renewal_.erase(index);
}

int Ledger::count_silent_leases(TimePoint time) const {
  int count = 0;
  for (const auto& [index, lease_count] : lease_counts_by_renewal_) {
    if (index >= time.time_since_epoch() / renewal_resolution) break;
    count += lease_count;
  }
  return count;
}

void Ledger::update_rates() {
  StripeUsage<ByteRate> rates;  // A local sum stays in registers.
  for (const auto& [track_id, total] : track_totals_)
    rates.add_usage(total.weighted_counts, total.stripe_rate);
  rates_ = rates;
}

void Ledger::set_conditions(TimePoint now, const EdgeConditions& conditions) {
  conditions_ = conditions;
  const double elapsed_seconds = to_seconds(now - std::exchange(now_, now));
  const auto decay_rate = [&](ByteRate& rate, Duration time_constant) {
    rate = rate * std::exp(-elapsed_seconds / to_seconds(time_constant));
  };
  decay_rate(moved_rate_, report_delay);
  decay_rate(joined_rate_, scale_duration(report_delay, 0.5));
  decay_rate(successor_rate_, successor_duration);
  if (get_headroom() >= ByteRate{}) reserve_complete_time_ = now;
  if (now - reserve_complete_time_ > max_cut_duration) successor_rate_ = {};
  if (!has_been_warm_) forgotten_rate_ = clamp_to_positive(previous_rate_ - get_committed());
  if (now - previous_rate_time_ > get_hold_duration(settings_)) forgotten_rate_ = {};
  update_entitlement_limit();
  has_been_warm_ |= conditions.is_warm;
  const double remainder =
      clamp_to_positive(capacity_ * max_excess_repair_utilization - get_load()).bytes_per_second;
  excess_repair_bucket_.set_limits(now, remainder,
                                   remainder * to_seconds(get_backlog_budget(settings_)));
}

// While many players switch, as when a rendition stops and returns, the rates do not show what
// their entitlements leave free. Joins therefore keep to the room that there was before.
void Ledger::update_entitlement_limit() {
  const ByteRate min_playing_rate = rates_.entitled * min_playing_share;
  const bool is_lowered = rates_.playing < min_playing_rate;
  // Players that stay lower because of their own limits leave the rates steady.
  const bool is_switching =
      rates_.playing - rates_.limited_playing + rates_.limited_entitled < min_playing_rate;
  if (is_switching && has_been_warm_ &&
      now_ - std::max(limit_time_, ladder_change_time_) <= max_cut_duration)
    return;
  const ByteRate headroom = clamp_to_positive(
      get_headroom() - switching_rate_ - (is_lowered ? get_entitlement_reserve() : ByteRate{}));
  const bool is_full = headroom * std::max(1, lease_count_) < rates_.entitled;
  const ByteRate idle_fog_rate = clamp_to_positive(
      get_idle_fog_rate() - (is_lowered ? rates_.entitled - rates_.playing : ByteRate{}));
  entitlement_limit_ = rates_.entitled + headroom + (is_full ? ByteRate{} : idle_fog_rate);
  if (!is_switching) limit_time_ = now_;
}

void Ledger::set_stripe_rate(TrackId track_id, ByteRate stripe_rate) {
  if (std::exchange(track_totals_[track_id].stripe_rate, stripe_rate) != stripe_rate)
    update_rates();
}

void Ledger::set_track_stopped(TrackId track_id, bool is_stopped) {
  TrackTotal& total = track_totals_[track_id];
  if (std::exchange(total.is_stopped, is_stopped) != is_stopped && total.has_entitlements() &&
      has_been_warm_) {
    ladder_change_time_ = now_;
  }
}

void Ledger::add_previous_commitments(ByteRate rate, Duration age) {
  if (rate <= previous_rate_) return;
  previous_rate_ = rate;
  previous_rate_time_ = now_ - age;
}

void Ledger::set_fog_population(double node_count, double size_variation, double load_variation) {
  load_excess_ = get_cut_excess(fog_loss_reserve_, node_count, load_variation);
  cut_excess_ = get_cut_excess(fog_loss_reserve_, node_count, size_variation);
}

void Ledger::set_client_shares(double player_share, double node_share) {
  // player_share omits the players that have left, and the held entitlements need their supply.
  if (rates_.held_fog > ByteRate{1} + rates_.entitled * max_held_share) return;
  supply_ratio_ = player_share / node_share;
}

void Ledger::add_repair_sample(ByteRate repair_rate) {
  const ByteRate rise = repair_samples_.empty() ? ByteRate{} : repair_rate - repair_samples_.back();
  next_repair_rate_ = repair_rate + clamp_to_positive(rise) / 2;
  repair_samples_.push_back(repair_rate);
  if (repair_samples_.size() > max_repair_sample_count) repair_samples_.pop_front();
  std::deque<ByteRate> sorted_samples = repair_samples_;
  std::ranges::sort(sorted_samples);
  steady_repair_rate_ = sorted_samples[(sorted_samples.size() - 1) / 2];
}

Budget Ledger::get_budget(Demand demand) const {
  // NATs may concentrate the load on few nodes. That is no commitment, since nodes that have just
  // returned are idle too.
  const ByteRate reserve = get_reserve();
  const ByteRate concentration_reserve =
      get_reserve(std::max(cut_excess_, load_excess_)) - get_whole_reserve();
  LoadSnapshot snapshot{
      .conditions = conditions_,
      .capacity = capacity_,
      .standing_rate = rates_.feed + rates_.direct,
      // Further repairs serve players that lack a grant, so they must not prevent one.
      .grant_repair_rate = std::min(steady_repair_rate_, rates_.playing * max_grant_repair_ratio),
      .committed = get_committed(),
      .cut_reserve = reserve,
      .switching_rate = switching_rate_,
      .entitlement_reserve = get_entitlement_reserve(),
      .uncertain_rate = moved_rate_ + concentration_reserve};
  if (limit_time_ < now_) snapshot.entitlement_room = entitlement_limit_ - rates_.entitled;
  snapshot.conditions.has_shortage |= withdrawal_count_ > 0;
  // A refused player may have to replace all its sources.
  if (shortfall_count_ > 0) {
    const auto largest = std::ranges::max_element(
        track_totals_, {}, [](const auto& entry) { return entry.second.stripe_rate; });
    snapshot.conditions.shortfall_rate +=
        largest->second.stripe_rate * data_stripe_count * shortfall_count_;
  }
  return AdmissionPolicy{settings_}.get_budget(demand, snapshot);
}

ByteRate Ledger::get_steady_headroom() const {
  return get_headroom() - switching_rate_ + get_repair_burst();
}

ByteRate Ledger::get_repair_burst() const {
  return clamp_to_positive(next_repair_rate_ - get_steady_repair_reserve());
}

const Ledger::TrackTotal& Ledger::get_total(TrackId track_id) const {
  static const TrackTotal empty_total;
  const auto entry = track_totals_.find(track_id);
  return entry == track_totals_.end() ? empty_total : entry->second;
}

ByteRate Ledger::get_egress_rate(const Usage& usage) const {
  // Whole numbers make a sum independent of the order of its terms.
  return {std::round(get_stripe_rate(usage.track_id).bytes_per_second * usage.weight *
                     (usage.stripe_counts.feed + usage.stripe_counts.direct))};
}

ByteRate Ledger::get_reserve(double cut_excess) const {
  // Players have yet to report the revocable stripes that recent joins have displaced.
  // None is displaced while the supply carries them besides all that the players need.
  const ByteRate displaced_rate = clamp_to_positive(
      std::min(joined_rate_ - clamp_to_positive(get_idle_fog_rate() - rates_.revocable),
               rates_.playing - rates_.fog + rates_.revocable - get_idle_fog_rate()));
  return get_cut_reserve(settings_, fog_loss_reserve_, cut_excess, rates_.fog, capacity_,
                         clamp_to_positive(rates_.revocable - displaced_rate));
}

ByteRate Ledger::get_idle_fog_rate() const {
  return clamp_to_positive(get_player_supply() * certain_supply_share - rates_.fog);
}

ByteRate Ledger::get_restricted_rate() const {
  ByteRate stripe_rate;
  for (const auto& [track_id, total] : track_totals_)
    stripe_rate = std::max(stripe_rate, total.stripe_rate);
  return rates_.held_fog +
         stripe_rate * data_stripe_count * (lease_count_ - get_lease_count(JoinClass::cone));
}

ByteRate Ledger::get_fog_cover(ByteRate lacking_rate) const {
  const bool has_stopped_entitlements = std::ranges::any_of(track_totals_, [](const auto& entry) {
    return entry.second.is_stopped && entry.second.has_entitlements();
  });
  if (!has_stopped_entitlements) {
    const ByteRate reachable_rate =
        std::min(lacking_rate - get_restricted_rate(),
                 get_player_supply() * reachable_supply_share - rates_.fog);
    return std::max(std::min(lacking_rate, get_idle_fog_rate()), reachable_rate);
  }
  // A player that needs direct stripes on a lower rendition will need them on its own too.
  return std::min(lacking_rate * (rates_.fog / std::max({rates_.playing, rates_.fog, ByteRate{1}})),
                  clamp_to_positive(get_player_supply() * untested_supply_share - rates_.fog));
}

ByteRate Ledger::get_missing_feed_rate(TrackId track_id, double max_stripe_count) const {
  double feed_count = 0;
  for (const auto& [id, total] : track_totals_)
    feed_count = std::max(feed_count, total.weighted_counts.feed);
  const TrackTotal& total = get_total(track_id);
  return total.stripe_rate *
         std::max(0.0, std::min(feed_count, max_stripe_count) - total.weighted_counts.feed);
}

ByteRate Ledger::get_stopped_feed_rate() const {
  ByteRate rate;
  for (const auto& [track_id, total] : track_totals_) {
    if (total.is_stopped) rate += get_missing_feed_rate(track_id, total.weighted_counts.entitled);
  }
  return rate;
}

ByteRate Ledger::get_entitlement_reserve() const {
  // Raises are revocable, so they offset what other players lack.
  const ByteRate lacking_rate =
      clamp_to_positive(rates_.entitled + rates_.held_fog + rates_.held_direct - rates_.playing);
  // Players with direct stripes take a leaver's fog slots before it restarts.
  const ByteRate taken_fog_rate = clamp_to_positive(
      rates_.held_fog - clamp_to_positive(get_idle_fog_rate() - (rates_.playing - rates_.fog)));
  const ByteRate fog_rate =
      get_fog_cover(clamp_to_positive(lacking_rate - rates_.held_direct - taken_fog_rate));
  const ByteRate lost_fog_rate =
      are_fog_stripes_verified_ ? ByteRate{} : clamp_to_positive(rates_.fog - get_player_supply());
  // Once most players have left, the few that remain do not show the reserve that all will need.
  const double cut_ratio =
      std::max(get_cut_ratio(), rates_.held_fog > rates_.fog ? fog_loss_reserve_ + cut_excess_ : 0);
  // Lines recover one by one, so a part of the reserve bridges the return of paused players.
  return lacking_rate - fog_rate + fog_rate * (cut_ratio + settings_.repair_reserve) +
         clamp_to_positive(rates_.paused - get_reserve() * max_paused_share) +
         get_stopped_feed_rate() + forgotten_rate_ + lost_fog_rate;
}

ByteRate Ledger::get_waived_repair_reserve() const {
  if (!keeps_redundancy(rates_.fog, get_player_supply())) return {};
  return rates_.redundant * settings_.repair_reserve;
}

ByteRate Ledger::get_growth_reserve(ByteRate fog_rate) const {
  const bool ends_waiver = !keeps_redundancy(rates_.fog + fog_rate, get_player_supply());
  return fog_rate * (fog_loss_reserve_ + cut_excess_ + settings_.repair_reserve) +
         (ends_waiver ? get_waived_repair_reserve() : ByteRate{});
}

ByteRate Ledger::get_steady_repair_reserve() const {
  return std::max(rates_.playing * settings_.repair_reserve - get_waived_repair_reserve(),
                  steady_repair_rate_);
}

ByteRate Ledger::get_committed() const {
  return rates_.feed + rates_.direct + rates_.unfilled - switching_rate_ + get_reserve() +
         std::max(get_steady_repair_reserve(), next_repair_rate_);
}

}  // namespace fogrelay::edge
