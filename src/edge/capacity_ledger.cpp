#include "edge/capacity_ledger.h"

#include <algorithm>
#include <vector>

#include "core/stripes.h"
#include "protocol/capacity.h"

namespace fogrelay {
namespace {

constexpr std::size_t repair_sample_count = 11;
constexpr double recent_repair_gain = 0.4;
constexpr double outage_share = 0.04;  // Of the leases. Viewers who merely leave are far fewer.
constexpr double min_outage_count = 3;
constexpr double min_hold_utilization = 0.9;
constexpr Duration hold_duration = 30s;

}  // namespace

void Commitment::add_commitment(const Commitment& other, int sign) {
  feed_slots += sign * other.feed_slots;
  direct_slots += sign * other.direct_slots;
  unfilled_slots += sign * other.unfilled_slots;
  fog_slots += sign * other.fog_slots;
  edge_only_slots += sign * other.edge_only_slots;
  lease_count += sign * other.lease_count;
  starved_count += sign * other.starved_count;
}

void CapacityLedger::update_commitment(Commitment& current, const Commitment& replacement) {
  total_.add_commitment(current, -1);
  total_.add_commitment(replacement, 1);
  current = replacement;
}

void CapacityLedger::record_overdue_leases(TimePoint now, int lease_count) {
  if (now >= hold_end_time_) held_lease_count_ = 0;
  if (lease_count < std::max(min_outage_count, outage_share * total_.lease_count)) return;
  // With room to spare, returning players fit anyway, and a hold would only stop the joins.
  if (get_committed() < min_hold_utilization * get_admission_capacity()) return;
  held_lease_count_ = std::max(held_lease_count_, lease_count);
  hold_end_time_ = now + hold_duration;
}

void CapacityLedger::record_returned_lease() {
  held_lease_count_ = std::max(0, held_lease_count_ - 1);
}

void CapacityLedger::add_repair_sample(double slot_count) {
  recent_repair_slots_ += (slot_count - recent_repair_slots_) * recent_repair_gain;
  repair_samples_.push_back(slot_count);
  if (repair_samples_.size() > repair_sample_count) repair_samples_.pop_front();
  std::vector<double> samples(repair_samples_.begin(), repair_samples_.end());
  const auto median = samples.begin() + (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(samples, median);
  steady_repair_slots_ = *median;
}

void CapacityLedger::set_fog_population(double node_count, double size_variation) {
  cut_excess_ = get_cut_excess(fog_loss_reserve_, node_count, size_variation);
}

double CapacityLedger::get_reserve() const {
  return get_cut_reserve(settings_, fog_loss_reserve_, cut_excess_, total_.fog_slots,
                         capacity_slots_);
}

double CapacityLedger::get_committed() const {
  const double repair_floor = settings_.repair_reserve * data_stripe_count * total_.lease_count;
  return total_.feed_slots + total_.direct_slots + total_.unfilled_slots + get_reserve() +
         1.0 * data_stripe_count * held_lease_count_ +
         std::max({repair_floor, steady_repair_slots_, recent_repair_slots_});
}

}  // namespace fogrelay
