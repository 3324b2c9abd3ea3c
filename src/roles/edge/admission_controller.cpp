#include "roles/edge/admission_controller.h"

#include <cmath>

namespace fogrelay::edge {
namespace {

constexpr Duration sample_interval = 250ms;
constexpr Duration report_interval = 500ms;
constexpr Duration warm_up_duration = 3s;
// The origins' sums differ by the polls in flight, and the worst one counts.
constexpr Duration shortage_hold_duration = 500ms;
// Edges that have lost the origins cannot cover a shortfall, so only a current sum shows a cover.
constexpr Duration max_status_silence = 150ms;

// Players that skip at an overloaded edge need egress for the moment, which the reserve for a cut
// provides too. A starved or lowered player needs capacity that nobody else may claim.
bool is_shortage(const CapacityBalance& sum) {
  return sum.shortfall_rate.bits_per_second >
             sum.spare_rate.bits_per_second + sum.skipping_rate.bits_per_second ||
         sum.shortfall_rate > std::max(sum.spare_rate, sum.idle_rate);
}

}  // namespace

AdmissionController::AdmissionController(EdgeContext& context, const ClientIdentity& identity,
                                         PlayerService& players, FeedService& feeds, TimePoint now)
    : context_(context),
      players_(players),
      feeds_(feeds),
      exchange_(context.config, context.config.site_id, identity, context.paced_network),
      warm_time_(now + warm_up_duration),
      status_time_(now) {}

void AdmissionController::handle_report(TimePoint now, PeerIndex peer,
                                        const HeadroomReport& request) {
  HeadroomReport reply = make_report(now);
  reply.request_time = request.request_time;
  context_.send_message(peer, reply);
}

void AdmissionController::prepare_poll(OriginPoll& poll) const {
  poll.balance = balance_;
  // The origins remember what this edge has committed, for the players that miss its restart.
  if (context_.ledger.has_been_warm())
    poll.committed_rate = context_.ledger.get_lasting_rate().to_bitrate();
}

void AdmissionController::handle_status(TimePoint now, const OriginStatus& status) {
  context_.ledger.add_previous_commitments({status.previous_committed_rate.get_bytes_per_second()},
                                           status.previous_commitment_age);
  status_time_ = now;
  if (!status.balance) return;
  shortfall_time_ = now;
  if (is_shortage(*status.balance)) shortage_time_ = now;
}

void AdmissionController::restart_warm_up(TimePoint now) { warm_time_ = now + warm_up_duration; }

void AdmissionController::set_joins_frozen(TimePoint now, bool is_frozen) {
  are_joins_frozen_ = is_frozen;
  update_conditions(now);
}

bool AdmissionController::has_audience(TimePoint now) const {
  return context_.ledger.get_lease_count() > 0 ||
         exchange_.estimate_sum(now, &HeadroomReport::player_count) > 0;
}

void AdmissionController::run_tick(TimePoint now, ByteRate capacity, bool are_origins_silent) {
  update_referrals(now);
  if (now >= sample_time_) {
    sample_time_ = now + sample_interval;
    overload_.add_egress_sample(now, context_.paced_network.get_sent_byte_count(), capacity);
  }
  exchange_.detect_saturation(now, feed_count_, are_origins_silent, overload_);
  // Players report skips to their home edge, and this one also serves those of its neighbors.
  const SkipCounts own_counts = count_skips(now);
  const SkipCounts nearby_counts = exchange_.add_neighbor_skips(now, own_counts);
  overload_.record_skips(now, own_counts);
  overload_.record_skips(now, nearby_counts);
  players_.get_renditions().set_remote_audience(exchange_.estimate_audience(now));
  update_balance(now, own_counts, nearby_counts);
  update_conditions(now);
  if (now < report_time_) return;
  report_time_ = now + report_interval;
  measure_population(now);
  exchange_.send_reports(now, make_report(now));
}

void AdmissionController::update_referrals(TimePoint now) {
  spare_neighbor_id_ = exchange_.find_spare_neighbor(now, context_.random);
  context_.referral_site_id =
      exchange_.choose_referral(now, context_.is_unavailable, context_.random);
  relayed_join_referral_ = exchange_.choose_join_referral(now, context_.random);
  players_.get_queue().set_referral(relayed_join_referral_);
}

void AdmissionController::measure_population(TimePoint now) {
  Ledger& ledger = context_.ledger;
  const auto [node_count, size_variation, load_variation] = feeds_.measure_population();
  feed_count_ = node_count;
  const double other_node_count = exchange_.estimate_sum(now, &HeadroomReport::feed_count);
  ledger.set_fog_population(node_count + other_node_count, size_variation, load_variation);
  const auto get_share = [](double own_count, double other_count) {
    return 1 / (1 + other_count / std::max(1.0, own_count));
  };
  // Nodes differ in size, but edges report the rate of their supply only if they have a ladder.
  const RemoteAudience remote = exchange_.estimate_audience(now);
  const double other_supply = remote.report.fog_rate.get_bytes_per_second();
  ledger.set_client_shares(get_share(ledger.get_lease_count(), remote.player_count),
                           other_supply > 0
                               ? get_share(ledger.get_rates().supply.bytes_per_second, other_supply)
                               : get_share(node_count, other_node_count));
}

// A silent player has left, or skips and cannot report it. Only a saturation suggests the latter.
SkipCounts AdmissionController::count_skips(TimePoint now) const {
  const double silent_count =
      overload_.is_saturated(now) ? context_.ledger.count_silent_leases(now - renewal_timeout) : 0;
  return {.player_count = static_cast<double>(context_.ledger.get_lease_count()),
          .skipping_count = static_cast<double>(players_.get_skipping_count()) + silent_count,
          .impaired_count = static_cast<double>(players_.get_slow_line_count()) + silent_count};
}

// Each player that lacks anything counts with a whole stream: it may have to replace all its
// sources, and a switch back to its entitlement reserves that much.
void AdmissionController::update_balance(TimePoint now, const SkipCounts& own_counts,
                                         const SkipCounts& nearby_counts) {
  const Ledger& ledger = context_.ledger;
  const RenditionPlanner& renditions = players_.get_renditions();
  const AudienceReport audience = renditions.get_report().value_or(AudienceReport{});
  const bool is_overloaded = overload_.get_overload_start_time().has_value();
  const double lacking_count = ledger.get_starved_count() + 1.0 * audience.lowered_count -
                               audience.covered_count + renditions.count_overdue_returns(now);
  double skipping_count = 0;
  if (is_overloaded) {
    // The edge serves about as many players of other edges as it has itself.
    const double guest_count = own_counts.player_count *
                               (nearby_counts.skipping_count - nearby_counts.impaired_count) /
                               std::max(1.0, nearby_counts.player_count);
    skipping_count = own_counts.skipping_count + std::max(1.0, std::ceil(guest_count));
  }
  const ByteRate free_rate =
      clamp_to_positive(ledger.get_admission_capacity() - ledger.get_claimed_rate()) +
      clamp_to_positive(renditions.get_join_room());
  const bool has_spare_rate = !is_overloaded && !context_.is_unavailable && is_warm(now) &&
                              !context_.queue.get_cpu_shortage().is_active(now);
  const ByteRate idle_rate = has_spare_rate ? overload_.get_idle_rate() : ByteRate{};
  const ByteRate stream_rate = get_largest_stream_rate();
  balance_ = {.shortfall_rate = (stream_rate * (lacking_count + skipping_count)).to_bitrate(),
              .spare_rate = std::min(free_rate, idle_rate).to_bitrate(),
              .skipping_rate = (stream_rate * skipping_count).to_bitrate(),
              .idle_rate = idle_rate.to_bitrate()};
}

void AdmissionController::update_conditions(TimePoint now) {
  Ledger& ledger = context_.ledger;
  const std::optional<TimePoint> overload_start_time = overload_.get_overload_start_time();
  const TimePoint uncovered_time =
      now - status_time_ > max_status_silence ? shortfall_time_ : shortage_time_;
  // Only a later status ends the hold. If `now` did, joins could resume in an origin partition.
  const bool has_shortage =
      overload_start_time || status_time_ - uncovered_time < shortage_hold_duration;
  const ByteRate stream_rate = get_largest_stream_rate();
  const RenditionPlanner& renditions = players_.get_renditions();
  const std::uint32_t lowered_count =
      renditions.get_report().value_or(AudienceReport{}).lowered_count +
      renditions.count_overdue_returns(now);
  context_.overload_start_time = overload_start_time;
  context_.may_have_starved_players = has_shortage || ledger.get_starved_count() > 0 ||
                                      exchange_.has_starved_players(now) ||
                                      exchange_.has_silent_neighbor(now) || !is_warm(now);
  ledger.set_fog_stripes_verified(now - break_time_ > warm_up_duration);
  ledger.set_conditions(now,
                        {.foreign_rate = exchange_.get_deficit_share(now, stream_rate),
                         .shortfall_rate = stream_rate * lowered_count,
                         .backlog = context_.get_excess_backlog(),
                         .stream_backlog = context_.tracks.get_largest_track().meter.get_backlog(),
                         .is_available = !context_.is_unavailable,
                         .is_warm = is_warm(now),
                         .are_joins_frozen = are_joins_frozen_,
                         .has_shortage = has_shortage,
                         .lacks_cpu_time = context_.queue.get_cpu_shortage().is_active(now)});
}

ByteRate AdmissionController::get_largest_stream_rate() const {
  return context_.ledger.get_stripe_rate(context_.tracks.get_largest_track().id) *
         data_stripe_count;
}

HeadroomReport AdmissionController::make_report(TimePoint now) const {
  const Ledger& ledger = context_.ledger;
  const SkipCounts counts = count_skips(now);
  const ByteRate capacity = ledger.get_admission_capacity();
  const ByteRate stream_rate = get_largest_stream_rate();
  const std::uint32_t class_mask = players_.get_queue().get_open_class_mask(now, stream_rate);
  return {.committed_rate = ledger.get_claimed_rate().to_bitrate(),
          .capacity = context_.is_unavailable ? Bitrate{} : capacity.to_bitrate(),
          .has_starved_players = ledger.get_starved_count() > 0,
          .feed_count = feed_count_,
          .player_count = static_cast<std::uint32_t>(counts.player_count),
          .skipping_count = static_cast<std::uint32_t>(counts.skipping_count),
          .has_spare_stream = !context_.is_unavailable && !context_.overload_start_time &&
                              ledger.get_load() + stream_rate < capacity,
          .referral_site_id = spare_neighbor_id_,
          .audience = players_.get_renditions().get_report(),
          .impaired_count = static_cast<std::uint32_t>(counts.impaired_count),
          .join_referral = class_mask != 0 ? JoinReferral{context_.config.site_id, class_mask}
                                           : relayed_join_referral_,
          .serves_all_players =
              ledger.get_rates().unfilled + ledger.get_claimed_rate() - ledger.get_committed() <
              ByteRate{1}};
}

}  // namespace fogrelay::edge
