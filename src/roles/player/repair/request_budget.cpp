#include "roles/player/repair/request_budget.h"

namespace fogrelay::player {
namespace {

constexpr std::int64_t max_token_count = 2;
// The interval between batches grows from zero to its maximum between these two debts, in tokens.
constexpr std::int64_t min_backoff_debt = 1;
constexpr std::int64_t max_debt = 4;
constexpr double max_backoff_ratio = 0.1;  // Of the playout deadline.
constexpr double surge_backoff_ratio = 0.2;

}  // namespace

void RequestBudget::start_tick(TimePoint now, bool may_back_off, RequestPacing pacing) {
  pacing_ = pacing;
  is_backing_off_ = may_back_off;
  is_batch_open_ = now >= next_batch_time_;
  const Duration interval = get_interval();
  const TimePoint backoff_time = now + (max_token_count + min_backoff_debt) * interval;
  if (!is_batch_open_ || full_time_ <= backoff_time) return;
  const double debt_ratio =
      to_seconds(full_time_ - backoff_time) / to_seconds((max_debt - min_backoff_debt) * interval);
  next_batch_time_ =
      now + scale_duration(settings_.playout_deadline, max_backoff_ratio * debt_ratio);
}

void RequestBudget::record_request(TimePoint now) {
  if (pacing_ != RequestPacing::none && is_batch_open_)
    next_batch_time_ = now + scale_duration(settings_.playout_deadline,
                                            pacing_ == RequestPacing::surge ? surge_backoff_ratio
                                                                            : max_backoff_ratio);
  const Duration interval = get_interval();
  full_time_ =
      std::min(std::max(full_time_, now) + interval, now + (max_token_count + max_debt) * interval);
}

bool RequestBudget::has_token(TimePoint now) const {
  return full_time_ <= now + (max_token_count - 1) * get_interval();
}

}  // namespace fogrelay::player
