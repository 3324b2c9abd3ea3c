// Generates one player's repair requests at the rates of a LoadSchedule, and counts the answers.
#pragma once

#include <cmath>

#include "load/load_schedule.h"
#include "load/test_origin.h"
#include "testing/harness/world/fast_random.h"
#include "wire/messages.h"

namespace fogrelay::load {

// It repeats no request, and does not slow down when the edge does. Like a real player, it sends no
// request while a refusal is in force, and that request counts as unanswered.
class RepairRequester {
 public:
  // It never requests a stripe of `excluded_mask`.
  RepairRequester(const TestOrigin& origin, const LoadSchedule& schedule, TrackId track_id,
                  StripeMask excluded_mask, std::uint64_t seed, Tally& tally)
      : origin_(origin),
        schedule_(schedule),
        track_id_(track_id),
        excluded_mask_(excluded_mask),
        random_state_(mix_bits(seed)),
        stripe_index_(random_state_ % data_stripe_count),
        tally_(tally) {
    tally_.repair_delays_us.resize(schedule.get_phases().size());
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return request_time_.value_or(schedule_.get_start_time());
  }

  // Call it at get_next_timeout(), which may pass without a request.
  [[nodiscard]] std::optional<RepairRequest> take_request(TimePoint now) {
    const bool was_due = is_request_due_;
    schedule_request();
    const SourceChunk* chunk = origin_.find_latest_chunk(track_id_, now - repair_request_delay);
    if (!was_due || chunk == nullptr) return std::nullopt;
    do {
      stripe_index_ = (stripe_index_ + 1) % data_stripe_count;
    } while ((excluded_mask_ >> stripe_index_ & 1) != 0);
    std::erase_if(pending_, [&](const Repair& repair) { return repair.chunk->is_expired(now); });
    // The edge would answer two equal requests once.
    if (find_repair(*chunk, stripe_index_) != pending_.end()) return std::nullopt;
    pending_.push_back({chunk, stripe_index_, now});
    tally_.requested_repairs.add_count(chunk->index);
    if (now < refusal_end_time_) return std::nullopt;
    return RepairRequest{.requests = {{chunk->sequence, StripeMask{1} << stripe_index_}},
                         .track_id = track_id_};
  }

  void handle_refusal(TimePoint now, const RepairRefusal& refusal) {
    if (!refusal.sequences.empty()) refusal_end_time_ = now + refusal.retry_after;
  }

  void handle_repair(TimePoint now, const SourceChunk& chunk, std::uint32_t stripe_index) {
    const auto repair = find_repair(chunk, stripe_index);
    if (repair == pending_.end()) return;
    const TimePoint request_time = repair->request_time;
    pending_.erase(repair);
    if (chunk.is_expired(now)) return;
    tally_.timely_repairs.add_count(chunk.index);
    if (const std::optional<std::size_t> index = schedule_.find_phase_index(request_time))
      tally_.repair_delays_us[*index].add_value(std::max(now - request_time, 0us).count());
  }

 private:
  struct Repair {
    const SourceChunk* chunk;
    std::uint32_t stripe_index;
    TimePoint request_time;
  };

  [[nodiscard]] std::vector<Repair>::iterator find_repair(const SourceChunk& chunk,
                                                          std::uint32_t stripe_index) {
    return std::ranges::find_if(pending_, [&](const Repair& repair) {
      return repair.chunk == &chunk && repair.stripe_index == stripe_index;
    });
  }

  // A Poisson process has no memory, so it can start again with each phase.
  void schedule_request() {
    const TimePoint time = get_next_timeout();
    const std::optional<std::size_t> index = schedule_.find_phase_index(time);
    is_request_due_ = false;
    request_time_ = index ? schedule_.get_start_time(*index + 1) : infinite_future;
    const double rate = index ? schedule_.get_phases()[*index].repair_rate : 0;
    if (rate == 0) return;
    const double fraction = harness::to_fraction(mix_bits(++random_state_));
    const TimePoint next_time = time + from_seconds(-std::log1p(-fraction) / rate);
    is_request_due_ = next_time < *request_time_;
    if (is_request_due_) request_time_ = next_time;
  }

  const TestOrigin& origin_;
  const LoadSchedule& schedule_;
  TrackId track_id_;
  StripeMask excluded_mask_;
  std::uint64_t random_state_;
  std::uint32_t stripe_index_;
  Tally& tally_;
  std::optional<TimePoint> request_time_;
  TimePoint refusal_end_time_;
  bool is_request_due_ = false;  // At request_time_, which otherwise is the start of a phase.
  std::vector<Repair> pending_;
};

}  // namespace fogrelay::load
