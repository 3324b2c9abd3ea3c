#include "policy/ladder_model.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/stripes.h"
#include "policy/rendition_mix.h"

namespace fogrelay::inline policy {
namespace {

constexpr double max_batch_count = 100'000;  // A larger audience joins in batches.

class LadderModel {
 public:
  explicit LadderModel(const Supply& supply) : supply_(supply) {
    for (const double rate_kbps : list_rendition_rates_kbps(supply)) {
      ladder_.push_back(get_planned_cost(supply, rate_kbps).rate * data_stripe_count);
    }
    counts_.resize(ladder_.size());
    audience_.expected_count = supply.settings.expected_viewers;
  }

  // Edges admit until the entitlements fill the capacity.
  void admit_viewers() {
    const double batch_size = std::ceil(supply_.viewer_count / max_batch_count);
    audience_.capacity = get_capacity(0);
    ByteRate credit;
    while (true) {
      const ByteRate budget = get_join_budget(ladder_, audience_);
      const std::size_t index = choose_join_rendition(ladder_, budget, credit);
      const double join_count =
          std::min({batch_size, supply_.viewer_count - audience_.player_count,
                    std::floor((get_capacity(index) - audience_.admitted_rate) / ladder_[index])});
      if (join_count < 1) return;
      credit += budget - ladder_[index];
      counts_[index] += join_count;
      audience_.player_count += join_count;
      audience_.admitted_rate += ladder_[index] * join_count;
    }
  }

  // Spare capacity raises the viewers of the lowest rendition first. Each edge keeps room for one
  // join at the lowest.
  void raise_viewers() {
    ByteRate playing_rate = audience_.admitted_rate;
    for (std::size_t index = ladder_.size() - 1; index > 0; --index) {
      const ByteRate step = ladder_[index - 1] - ladder_[index];
      const ByteRate spare_rate =
          get_capacity(index - 1) - playing_rate - ladder_.back() * supply_.site_count;
      const double raised_count = std::clamp(std::floor(spare_rate / step), 0.0, counts_[index]);
      counts_[index] -= raised_count;
      counts_[index - 1] += raised_count;
      playing_rate += step * raised_count;
    }
  }

  [[nodiscard]] std::vector<std::uint64_t> get_counts() const {
    return {counts_.begin(), counts_.end()};
  }

 private:
  // A fog node takes the feed of each rendition that has viewers, and of `added_index`. A few
  // viewers keep the highest one from the raises of an empty cluster.
  [[nodiscard]] double get_feed_ratio(std::size_t added_index) const {
    ByteRate rate = ladder_.front();
    for (std::size_t index = 1; index < ladder_.size(); ++index) {
      if (counts_[index] > 0 || index == added_index) rate += ladder_[index];
    }
    return rate / ladder_.front();
  }

  [[nodiscard]] ByteRate get_capacity(std::size_t added_index) {
    const auto [entry, is_new] = capacities_.try_emplace(get_feed_ratio(added_index));
    if (is_new) {
      entry->second = ladder_.front() *
                      static_cast<double>(predict_audience(supply_, entry->first).capacity_count);
    }
    return entry->second;
  }

  const Supply& supply_;
  std::vector<ByteRate> ladder_;
  std::vector<double> counts_;
  std::map<double, ByteRate> capacities_;  // By feed ratio.
  Audience audience_;
};

}  // namespace

std::vector<double> list_rendition_rates_kbps(const Supply& supply) {
  std::vector<double> rates_kbps = supply.lower_rates_kbps;
  rates_kbps.insert(rates_kbps.begin(), supply.bitrate_kbps);
  return rates_kbps;
}

std::vector<std::uint64_t> predict_rendition_mix(const Supply& supply) {
  const Prediction prediction = predict_audience(supply);
  if (supply.lower_rates_kbps.empty() || supply.settings.expected_viewers == 0 ||
      prediction.carried_count < prediction.capacity_count) {
    std::vector<std::uint64_t> counts(1 + supply.lower_rates_kbps.size());
    counts.front() = prediction.carried_count;
    return counts;
  }
  LadderModel model(supply);
  model.admit_viewers();
  model.raise_viewers();
  return model.get_counts();
}

}  // namespace fogrelay::inline policy
