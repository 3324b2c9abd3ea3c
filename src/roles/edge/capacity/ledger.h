// What an edge has promised against what it can send. See journal/ledger.md.
#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <deque>
#include <limits>
#include <map>
#include <span>
#include <utility>

#include "base/token_bucket.h"
#include "policy/admission.h"
#include "policy/join_class.h"
#include "wire/track.h"

namespace fogrelay::edge {

// An amount for each use of stripes.
template <typename Amount>
struct StripeUsage {
  Amount feed{};
  Amount supply{};  // That a fed fog node offers to players.
  Amount direct{};
  Amount unfilled{};  // That an admitted player does not yet get from anyone.
  Amount owed{};      // The part of `unfilled` whose player has a shortfall.
  Amount fog{};       // That an admitted player gets from fog nodes.
  Amount edge_only{};
  Amount revocable{};  // Fog stripes beyond those that an admitted player needs.
  Amount playing{};    // All that an admitted player needs, from whichever source.
  Amount redundant{};  // The part of `playing` whose player has revocable stripes.
  Amount paused{};     // The part of `playing` whose player's line carries no rendition.
  Amount entitled{};   // The same as `playing`, in the rendition that the player may claim.
  // The parts of `playing` and `entitled` whose player's ceiling or line excludes that rendition.
  Amount limited_playing{};
  Amount limited_entitled{};
  // What a player that has left had from fog nodes and from edges. It is kept for its restart.
  Amount held_fog{};
  Amount held_direct{};

  void add_usage(const auto& stripe_counts, Amount stripe_cost) {
    feed += stripe_cost * stripe_counts.feed;
    supply += stripe_cost * stripe_counts.supply;
    direct += stripe_cost * stripe_counts.direct;
    unfilled += stripe_cost * stripe_counts.unfilled;
    owed += stripe_cost * stripe_counts.owed;
    fog += stripe_cost * stripe_counts.fog;
    edge_only += stripe_cost * stripe_counts.edge_only;
    revocable += stripe_cost * stripe_counts.revocable;
    playing += stripe_cost * stripe_counts.playing;
    redundant += stripe_cost * stripe_counts.redundant;
    paused += stripe_cost * stripe_counts.paused;
    entitled += stripe_cost * stripe_counts.entitled;
    limited_playing += stripe_cost * stripe_counts.limited_playing;
    limited_entitled += stripe_cost * stripe_counts.limited_entitled;
    held_fog += stripe_cost * stripe_counts.held_fog;
    held_direct += stripe_cost * stripe_counts.held_direct;
  }
};

// Why a player lacks stripes that it needs.
enum class Shortfall : std::uint8_t { none, refused, withdrawn };

// The content of one reservation. It is in stripes, because their rate can change.
struct Usage {
  TrackId track_id;
  double weight = 1;  // The get_stripe_weight of its connection.
  StripeUsage<std::uint32_t> stripe_counts;
  Shortfall shortfall = Shortfall::none;
  bool is_settled = false;  // Its player is past the search that follows a join or a switch.
  TimePoint renewal_time;   // These two are of its player, if it has `playing` stripes.
  JoinClass join_class{};
};

// After it the audience must shrink, until the reserve covers the next cut.
inline constexpr Duration max_cut_duration = 60s;

class Ledger;

// Counts in its ledger until it is destroyed or replaced. The ledger must outlive it.
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&& other) noexcept { *this = std::move(other); }
  Reservation& operator=(Reservation&& other) noexcept;
  ~Reservation();

  [[nodiscard]] const Usage& get_usage() const { return usage_; }

 private:
  friend class Ledger;
  Ledger* ledger_ = nullptr;
  Usage usage_;
};

// Feeds and direct stripes are the standing egress. Only try_reserve increases them, and never
// beyond the capacity. Repairs draw on the remainder.
class Ledger {
 public:
  // `settings` must outlive *this.
  explicit Ledger(const Settings& settings)
      : settings_(settings), fog_loss_reserve_(settings.fog_loss_reserve) {}
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;

  // Replaces the content of each reservation. Returns false, with no effect, if the standing egress
  // would grow by more than the budget of `demand`, less `kept_rate`.
  [[nodiscard]] bool try_reserve(Demand demand, std::span<Reservation> reservations,
                                 std::span<const Usage> usages, ByteRate kept_rate = {});
  // The same for a `usage` that has no further feed or direct stripe.
  void update_usage(Reservation& reservation, const Usage& usage);
  // For repairs that exceed their player's ordinary share. They commit the edge to nothing.
  [[nodiscard]] bool try_reserve_excess_repair(TimePoint now, double wire_size);
  // A viewer has given up `rate` for good, so a successor may have it while the reserve is short.
  void add_successor_rate(ByteRate rate) { successor_rate_ += rate; }

  // Call at each tick of the edge.
  void set_conditions(TimePoint now, const EdgeConditions& conditions);
  // What switches and joins in progress take only until their players have found fog nodes.
  void set_switching_rate(ByteRate rate) { switching_rate_ = rate; }
  // Raises may use this much of the reserve for a cut, because revocations would return it.
  void set_lent_reserve(ByteRate rate) { lent_reserve_ = rate; }
  void set_capacity(ByteRate capacity) { capacity_ = capacity; }
  // Applies to all present reservations of the track too.
  void set_stripe_rate(TrackId track_id, ByteRate stripe_rate);
  // A stopped track has no input, and the entitlements to it stay reserved.
  void set_track_stopped(TrackId track_id, bool is_stopped);
  // Call with get_lasting_rate of the edge's previous process, and its age. What the warm-up does
  // not account for stays reserved for the rest of the hold duration, since its players may be out
  // of contact.
  void add_previous_commitments(ByteRate rate, Duration age);
  // `node_count` is for the whole system.
  void set_fog_population(double node_count, double size_variation, double load_variation);
  // This edge's shares of the system's players and of its fog supply. Both must be positive.
  void set_client_shares(double player_share, double node_share);
  void set_fog_loss_reserve(double fraction) { fog_loss_reserve_ = fraction; }
  // Players notice a failed fog node only by its missing chunks. In a break they still report its
  // stripes, while its slots may go to others, so the stripes beyond the supply are reserved.
  void set_fog_stripes_verified(bool is_verified) { are_fog_stripes_verified_ = is_verified; }
  // Call about once per second with the planning rate of the ordinary repairs.
  void add_repair_sample(ByteRate repair_rate);

  // The one source of free capacity.
  [[nodiscard]] Budget get_budget(Demand demand) const;
  // Negative if the reserve is short.
  [[nodiscard]] ByteRate get_headroom() const { return get_admission_capacity() - get_committed(); }
  // The same with the switches in progress, and without a burst of repairs.
  [[nodiscard]] ByteRate get_steady_headroom() const;
  // What get_committed has for repairs beyond their steady rate.
  [[nodiscard]] ByteRate get_repair_burst() const;
  [[nodiscard]] ByteRate get_successor_rate() const { return successor_rate_; }

  [[nodiscard]] ByteRate get_stripe_rate(TrackId track_id) const {
    return get_total(track_id).stripe_rate;
  }
  // Of the feeds and direct stripes in `usage`.
  [[nodiscard]] ByteRate get_egress_rate(const Usage& usage) const;
  [[nodiscard]] const StripeUsage<ByteRate>& get_rates() const { return rates_; }
  [[nodiscard]] ByteRate get_owed_rate(TrackId track_id) const {
    return get_stripe_rate(track_id) * get_total(track_id).weighted_counts.owed;
  }
  [[nodiscard]] int get_lease_count() const { return lease_count_; }
  [[nodiscard]] int get_lease_count(TrackId id) const { return get_total(id).lease_count; }
  [[nodiscard]] int get_lease_count(JoinClass join_class) const {
    return lease_counts_by_class_.at(static_cast<std::size_t>(join_class));
  }
  // The leases that were last renewed before `time`, to a resolution of 250 ms.
  [[nodiscard]] int count_silent_leases(TimePoint time) const;
  [[nodiscard]] int get_shortfall_count() const { return shortfall_count_; }
  // The players whose lease this edge counts, and that have a shortfall.
  [[nodiscard]] int get_starved_count() const { return starved_count_; }
  [[nodiscard]] ByteRate get_capacity() const { return capacity_; }
  // What is left for the entitlements of viewers that have opted out of fog nodes.
  [[nodiscard]] ByteRate get_edge_only_room() const {
    return capacity_ * settings_.max_edge_only_fraction - rates_.edge_only;
  }
  [[nodiscard]] ByteRate get_margin() const { return capacity_ * settings_.edge_margin; }
  [[nodiscard]] ByteRate get_admission_capacity() const { return capacity_ - get_margin(); }
  [[nodiscard]] ByteRate get_reserve() const {
    return clamp_to_positive(get_whole_reserve() - lent_reserve_);
  }
  [[nodiscard]] ByteRate get_whole_reserve() const { return get_reserve(cut_excess_); }
  // The reserve for a cut, as a share of what fog nodes supply.
  [[nodiscard]] double get_cut_ratio() const {
    return rates_.fog > ByteRate{1} ? get_whole_reserve() / rates_.fog : fog_loss_reserve_;
  }
  // The measured repairs, as a share of what players receive.
  [[nodiscard]] double get_repair_ratio() const {
    return steady_repair_rate_ / std::max(rates_.playing, ByteRate{1});
  }
  // The part of the system's fog supply that falls to this edge's players. They use any fog nodes,
  // so it does not depend on how many this edge feeds.
  [[nodiscard]] ByteRate get_player_supply() const { return rates_.supply * supply_ratio_; }
  // The part of get_player_supply that is certainly idle.
  [[nodiscard]] ByteRate get_idle_fog_rate() const;
  // What `fog_rate` more from fog nodes adds to the reserves for a cut and for repairs.
  [[nodiscard]] ByteRate get_growth_reserve(ByteRate fog_rate) const;
  // What the track's feeds would add if every node fed here carried it, up to `max_stripe_count`.
  [[nodiscard]] ByteRate get_missing_feed_rate(
      TrackId track_id, double max_stripe_count = std::numeric_limits<double>::max()) const;
  // Everything that admitted players may call on, the reserve included.
  [[nodiscard]] ByteRate get_committed() const;
  // The same, with what lowered and absent players need for their return.
  [[nodiscard]] ByteRate get_claimed_rate() const {
    return get_committed() + get_entitlement_reserve();
  }
  // What players and feeds would claim again after a restart of the edge.
  [[nodiscard]] ByteRate get_lasting_rate() const { return get_committed() + forgotten_rate_; }
  [[nodiscard]] bool has_been_warm() const { return has_been_warm_; }
  // What the edge sends continuously now.
  [[nodiscard]] ByteRate get_load() const {
    return rates_.feed + rates_.direct + steady_repair_rate_;
  }

 private:
  friend class Reservation;
  struct TrackTotal {
    // Until the first chunk the capacity is zero, so a stripe of any positive rate is refused.
    ByteRate stripe_rate{1};
    StripeUsage<double> weighted_counts;
    int lease_count = 0;
    bool is_stopped = false;

    // The counts are sums of weights, which leave a rounding error.
    [[nodiscard]] bool has_entitlements() const { return weighted_counts.entitled > 1; }
  };

  // Like replace_usage, for a client that may have moved to another edge.
  void change_usage(Reservation& reservation, const Usage& usage);
  void replace_usage(Reservation& reservation, const Usage& usage);
  void add_usage(const Usage& usage, int sign);
  void update_rates();
  void update_entitlement_limit();
  [[nodiscard]] const TrackTotal& get_total(TrackId track_id) const;
  [[nodiscard]] ByteRate get_reserve(double cut_excess) const;
  [[nodiscard]] ByteRate get_steady_repair_reserve() const;
  [[nodiscard]] ByteRate get_waived_repair_reserve() const;
  // An upper bound on what the players lack that may be unable to reach some fog nodes.
  [[nodiscard]] ByteRate get_restricted_rate() const;
  // The part of `lacking_rate` that fog nodes can be relied on to supply.
  [[nodiscard]] ByteRate get_fog_cover(ByteRate lacking_rate) const;
  // The feeds that fog nodes will request when the stopped tracks return.
  [[nodiscard]] ByteRate get_stopped_feed_rate() const;
  // What the edge would commit besides if every player returned to its entitlement.
  [[nodiscard]] ByteRate get_entitlement_reserve() const;

  const Settings& settings_;
  EdgeConditions conditions_{.is_available = false, .is_warm = false};
  TimePoint now_;
  double fog_loss_reserve_;
  double cut_excess_ = 0;
  double supply_ratio_ = 1;
  double load_excess_ = 0;
  ByteRate capacity_;
  boost::container::flat_map<TrackId, TrackTotal> track_totals_;
  StripeUsage<ByteRate> rates_;  // This and the following counts are sums over all tracks.
  int lease_count_ = 0;
  std::array<int, join_class_count> lease_counts_by_class_{};
  int shortfall_count_ = 0;
  int withdrawal_count_ = 0;
  int starved_count_ = 0;
  std::map<std::int64_t, int> lease_counts_by_renewal_;  // By the index of the renewal's interval.
  ByteRate switching_rate_;
  ByteRate lent_reserve_;
  ByteRate successor_rate_;  // These three decay.
  ByteRate moved_rate_;      // It may now be at an edge that has yet to report it.
  ByteRate joined_rate_;
  ByteRate previous_rate_;
  ByteRate forgotten_rate_;  // The part of previous_rate_ that did not return during the warm-up.
  TimePoint previous_rate_time_;
  bool has_been_warm_ = false;
  bool are_fog_stripes_verified_ = true;
  ByteRate entitlement_limit_;
  TimePoint limit_time_;  // When nearly all players last had what their own limits allow.
  TimePoint ladder_change_time_ = infinite_past;  // A track with entitlements stopped or returned.
  TimePoint reserve_complete_time_;               // When the headroom was last not negative.

  TokenBucket excess_repair_bucket_{0, 0};  // In wire bytes.
  std::deque<ByteRate> repair_samples_;
  // The median ignores the burst after a power cut, which direct stripes then take over.
  ByteRate steady_repair_rate_;
  // Repairs rise while the last joins displace the revocable stripes, and the median lags.
  ByteRate next_repair_rate_;
};

}  // namespace fogrelay::edge
