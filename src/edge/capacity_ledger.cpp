#include "edge/capacity_ledger.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "core/stripes.h"
#include "protocol/capacity.h"

namespace fogrelay {
namespace {

constexpr double recent_repair_gain = 0.4;
constexpr double repair_trend_gain = 2;
constexpr double outage_share = 0.04;  // Of the leases, beyond the usual silent departures.
constexpr double outage_deviation_count = 3;
constexpr double min_outage_count = 3;
constexpr double min_hold_utilization = 0.9;
constexpr Duration min_full_duration = 5s;
constexpr Duration hold_duration = 30s;

}  // namespace

void Commitment::add_commitment(const Commitment& other, int sign) {
  feed_slots += sign * other.feed_slots;
  supply_slots += sign * other.supply_slots;
  direct_slots += sign * other.direct_slots;
  unfilled_slots += sign * other.unfilled_slots;
  fog_slots += sign * other.fog_slots;
  edge_only_slots += sign * other.edge_only_slots;
  lapsed_slots += sign * other.lapsed_slots;
  lease_count += sign * other.lease_count;
  redundant_count += sign * other.redundant_count;
  starved_count += sign * other.starved_count;
}

void MovingMedian::add_sample(double sample) {
  samples_.push_back(sample);
  if (samples_.size() > max_sample_count_) samples_.pop_front();
  std::vector<double> samples(samples_.begin(), samples_.end());
  const auto median = samples.begin() + (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(samples, median);
  median_ = *median;
}

void CapacityLedger::update_commitment(Commitment& current, const Commitment& replacement) {
  total_.add_commitment(current, -1);
  total_.add_commitment(replacement, 1);
  current = replacement;
}

void CapacityLedger::record_overdue_leases(TimePoint now, int lease_count) {
  if (now >= hold_end_time_) held_lease_count_ = 0;
  // Room for less than one player is no spare capacity, and on a small edge it exceeds a tenth.
  if (get_committed() + data_stripe_count < min_hold_utilization * get_admission_capacity()) {
    spare_capacity_time_ = now;
  }
  if (total_.lease_count == 0) return;
  const double usual_count = usual_overdue_share_.get_median() * total_.lease_count;
  usual_overdue_share_.add_sample(1.0 * lease_count / total_.lease_count);
  const double excess_count = lease_count - usual_count;
  if (excess_count < std::max(min_outage_count, outage_share * total_.lease_count) +
                         outage_deviation_count * std::sqrt(usual_count)) {
    return;
  }
  // With room to spare, returning players fit anyway, and a hold would only stop the joins. A power
  // cut that takes players also fills the edge for a moment, so the time before it counts.
  if (now - spare_capacity_time_ < min_full_duration) return;
  held_lease_count_ = std::max(held_lease_count_, static_cast<int>(excess_count));
  hold_end_time_ = now + hold_duration;
}

void CapacityLedger::record_returned_lease() {
  held_lease_count_ = std::max(0, held_lease_count_ - 1);
}

void CapacityLedger::add_repair_sample(double slot_count) {
  recent_repair_slots_ += (slot_count - recent_repair_slots_) * recent_repair_gain;
  // Repairs rise steeply while the last joins displace the revocable stripes, and an admission
  // cannot be taken back once the average has caught up.
  projected_repair_slots_ =
      recent_repair_slots_ + repair_trend_gain * std::max(0.0, slot_count - recent_repair_slots_);
  steady_repair_slots_.add_sample(slot_count);
}

void CapacityLedger::set_fog_population(double node_count, double size_variation) {
  cut_excess_ = get_cut_excess(fog_loss_reserve_, node_count, size_variation);
}

double CapacityLedger::get_reserve() const {
  return get_cut_reserve(settings_, fog_loss_reserve_, cut_excess_, total_.fog_slots,
                         capacity_slots_);
}

double CapacityLedger::get_waived_repair_reserve() const {
  if (!keeps_redundancy(total_.fog_slots, total_.supply_slots)) return 0;
  return settings_.repair_reserve * data_stripe_count * total_.redundant_count;
}

double CapacityLedger::get_growth_reserve(double fog_slot_count) const {
  const bool ends_waiver =
      !keeps_redundancy(total_.fog_slots + fog_slot_count, total_.supply_slots);
  return fog_slot_count * (fog_loss_reserve_ + cut_excess_ + settings_.repair_reserve) +
         (ends_waiver ? get_waived_repair_reserve() : 0);
}

double CapacityLedger::get_committed() const {
  const double repair_floor = settings_.repair_reserve * data_stripe_count * total_.lease_count -
                              get_waived_repair_reserve();
  return total_.feed_slots + total_.direct_slots + total_.unfilled_slots + get_reserve() +
         1.0 * data_stripe_count * held_lease_count_ +
         std::max({repair_floor, steady_repair_slots_.get_median(), projected_repair_slots_});
}

}  // namespace fogrelay
