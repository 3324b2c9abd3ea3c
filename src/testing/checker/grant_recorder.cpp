#include "testing/checker/grant_recorder.h"

#include <fmt/format.h>

#include <boost/range/algorithm_ext/erase.hpp>

#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

constexpr Duration check_interval = 500ms;
// After a pause of the stream, this many new chunks may still be queued.
constexpr std::size_t max_queued_chunk_count = 2;
// A node whose capacity is intact knows it, and has only the stream's rate to estimate.
constexpr double max_intact_utilization = 0.9;

}  // namespace

GrantRecorder::Grants& GrantRecorder::get_grants(RunTime now, NodeIndex player) {
  Grants& grants = grants_[player];
  boost::remove_erase_if(grants, [&](const Grant& grant) { return is_expired(now, grant); });
  return grants;
}

void GrantRecorder::add_available_chunk(RunTime now, TrackId track, SequenceNumber sequence) {
  AvailableChunks& chunks = available_chunks_[track];
  if (!chunks.empty() && sequence <= chunks.back().sequence) return;
  chunks.push_back({sequence, now});
  const Duration max_age = 2 * (shard_.description.playout_deadline + player_silence_timeout);
  while (now - chunks.front().time > max_age) chunks.pop_front();
}

const GrantRecorder::AvailableChunks& GrantRecorder::get_available_chunks(TrackId track) const {
  static const AvailableChunks no_chunks;
  const auto entry = available_chunks_.find(track);
  return entry == available_chunks_.end() ? no_chunks : entry->second;
}

bool GrantRecorder::add_sent_stripe(NodeIndex player, std::uint8_t grant_id,
                                    const StripeHeader& stripe) {
  const auto entry = grants_.find(player);
  if (entry == grants_.end()) return false;
  bool is_granted = false;
  for (Grant& grant : entry->second) {
    if (grant.id != grant_id || grant.track != stripe.track_id ||
        grant.stripe_index.value_or(stripe.stripe_index) != stripe.stripe_index) {
      continue;
    }
    is_granted = true;
    grant.stripe_index = stripe.stripe_index;
    if (stripe.sequence <= grant.sent_sequence) continue;
    grant.sent_sequence = stripe.sequence;
    if (const auto stop = stop_indices_.extract({player, grant_id})) {
      shard_.record.withdrawals[stop.mapped()].resume_time = check_time_ + check_interval;
    }
  }
  return is_granted;
}

std::size_t GrantRecorder::count_unsent_chunks(const Grant& grant) const {
  const AvailableChunks& chunks = get_available_chunks(grant.track);
  return chunks.end() -
         std::ranges::upper_bound(chunks, grant.sent_sequence, {}, &AvailableChunk::sequence);
}

RunTime GrantRecorder::find_first_unsent_time(const Grant& grant) const {
  const std::size_t count = count_unsent_chunks(grant);
  const AvailableChunks& chunks = get_available_chunks(grant.track);
  return count == 0 ? never : chunks[chunks.size() - count].time;
}

void GrantRecorder::add_withdrawal(Withdrawal withdrawal, std::uint8_t grant_id) {
  stop_indices_[{withdrawal.player, grant_id}] = shard_.record.withdrawals.size();
  shard_.record.withdrawals.push_back(std::move(withdrawal));
}

void GrantRecorder::check_grants(RunTime now) {
  if (now < check_time_ + check_interval && now < shard_.description.duration) return;
  check_time_ = now;
  std::vector<Grant*> stopped_grants;
  for (auto& [player, grants] : grants_) {
    for (Grant& grant : grants) {
      grant.sent_sequence = std::max(grant.sent_sequence, get_missed_sequence(grant));
      const std::optional<RunTime> stop_time = find_stop_time(now, grant);
      if (!stop_time) continue;
      stopped_grants.push_back(&grant);
      if (grant.notice) {
        shard_.record.withdrawals.emplace_back(*grant.notice).stop_time = *stop_time;
        continue;
      }
      shard_.trace.write_event(
          {.time = now, .node = node_, .event = "stop_needed", .peer = player, .value = grant.id});
      add_withdrawal({node_, *stop_time, player, get_grant_mask(grant.id), grant.time, *stop_time,
                      false, find_violation({*stop_time, now})},
                     grant.id);
    }
  }
  for (Grant* grant : stopped_grants) *grant = {.renewal_time = -never};
  erase_if(grants_, [&](const auto& entry) { return get_grants(now, entry.first).empty(); });
}

std::string GrantRecorder::find_capacity_violation(Period period, double other_rate,
                                                   double max_utilization) const {
  const RunDescription& run = shard_.description;
  const bool is_intact = !has_lost_capacity(description_, period);
  if (is_intact && get_ratio_range(run.stream_rate_changes, period).maximum <= 1) {
    return "its capacity is intact, and the stream is within its declared rate";
  }
  TrackMap<double> stripe_counts;
  for (const auto& [player, grants] : grants_) {
    for (const Grant& grant : grants) {
      if (grant.is_needed && grant.is_accepted && !grant.notice)
        stripe_counts[grant.track] += 1 + std::min(grant.secondary_count, grant.secondary_limit);
    }
  }
  double load = other_rate;
  for (const auto& [track, stripe_count] : stripe_counts) {
    load += stripe_count * get_peak_wire_rate(run, period, track) / data_stripe_count;
  }
  const double utilization = load / get_lowest_capacity(description_, period);
  if (utilization > (is_intact ? max_intact_utilization : max_utilization)) return {};
  return fmt::format("its load is {:.0f}% of its true capacity", 100 * utilization);
}

bool GrantRecorder::is_forgotten(RunTime now, RunTime receive_time, Duration timeout) const {
  return now - receive_time >= timeout ||
         std::ranges::any_of(description_.outages, [&](const Outage& outage) {
           return outage.kind == OutageKind::crash && receive_time <= outage.start &&
                  outage.start < now;
         });
}

bool GrantRecorder::is_expired(RunTime now, const Grant& grant) const {
  // A node that has dropped a subscription cannot read its renewals.
  const Duration extension = grant.notice ? 2 * shard_.description.playout_deadline : 0s;
  return is_forgotten(now, grant.renewal_time, player_silence_timeout + extension);
}

std::optional<RunTime> GrantRecorder::find_stop_time(RunTime now, const Grant& grant) const {
  if (!grant.is_needed || !grant.is_accepted || is_expired(now, grant)) return std::nullopt;
  const RunTime stop_time = find_first_unsent_time(grant);
  if (count_unsent_chunks(grant) <= max_queued_chunk_count) return std::nullopt;
  // A few chunks that were omitted just before the stream paused are no stop.
  const RunTime last_time = get_available_chunks(grant.track).rbegin()[max_queued_chunk_count].time;
  if (last_time - stop_time < shard_.description.playout_deadline / 2) return std::nullopt;
  // Without a later renewal, the player may have closed its channel.
  const RunTime request_time = grant.notice ? now : grant.renewal_time;
  if (request_time - stop_time <= shard_.description.playout_deadline ||
      is_ever_frozen(description_, {stop_time, now}) ||
      stop_time - grant.renewal_time >= player_silence_timeout - check_interval) {
    return std::nullopt;
  }
  return stop_time;
}

}  // namespace fogrelay::checker
