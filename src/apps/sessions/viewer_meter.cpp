#include "apps/sessions/viewer_meter.h"

#include "wire/rehearsal.h"

namespace fogrelay::sessions {
namespace {

// A player renews every 2 s at the latest, and asks again every 3 s while it waits.
constexpr Duration silence_timeout = 4s;
constexpr Duration stall_threshold = 2s;
// A modified player can report anything, so each counts for no more than a stream can have.
constexpr double max_chunk_rate = 100;
constexpr double max_chunk_count = 1000;  // At once.
constexpr std::size_t max_player_count = 1'000'000;

ClientKind get_client_kind(const edge::PlayerSample& sample) {
  if (is_rehearsal_viewer(sample.viewer_id)) return ClientKind::rehearsal;
  if (sample.transport == Transport::tcp) return ClientKind::tcp;
  return Address{.transport = sample.transport}.is_browser() ? ClientKind::browser
                                                             : ClientKind::native;
}

}  // namespace

void ViewerMeter::add_sample(TimePoint now, const edge::PlayerSample& sample) {
  const PlayerUpdate& update = sample.update;
  const EdgeStatus& status = sample.status;
  const std::pair key{sample.viewer_id, update.player_id};
  auto entry = players_.find(key);
  if (entry == players_.end()) {
    if (!update.is_home || players_.size() >= max_player_count) return;
    const Duration age = std::clamp<Duration>(update.running_duration, 0us, 24h);
    entry = players_
                .emplace(key, Player{.request_time = now - age,
                                     .counted_time = now,
                                     .chunks = {max_chunk_rate, max_chunk_count}})
                .first;
  }
  Player& player = entry->second;
  add_time(now, player);
  if (!update.is_home) {
    player.state = State::uncounted;  // It has moved to another edge.
    return;
  }
  const ClientKind client = get_client_kind(sample);
  if (!player.has_stream_name || client != player.client) {
    player.client = client;
    player.has_stream_name = !sample.stream_name.empty();
    player.group = &find_group(sample, client);
  }
  player.sample_time = now;
  add_counts(now, update, player);
  // Up to four edges admit a player, and it confirms one of them by reporting its session's age.
  if (update.is_leaving ||
      (status.is_admitted ? update.session_age == 0us : update.is_queued_elsewhere)) {
    player.state = State::uncounted;
    return;
  }
  if (!status.is_admitted) {
    player.state = State::waiting;
    player.has_overflow_url = !status.overflow_url.empty();
    return;
  }
  if (!std::exchange(player.has_started, true) && update.session_age < silence_timeout) {
    ++player.group->totals.start_count;
    player.group->totals.waits.add_duration(now - update.session_age - player.request_time);
  }
  player.group->chunk_time = std::max(player.group->chunk_time, now - status.latest_age);
  player.rate_kbps = static_cast<std::uint32_t>(sample.mean_rate.bits_per_second / 1000);
  player.fog_stripe_count = std::min(update.fog_stripe_count, max_stripes_per_player);
  player.direct_stripe_count =
      std::min(update.other_direct_count, data_stripe_count) + count_stripes(status.direct_mask);
  const bool is_refused = !status.is_unavailable && status.retry_after > 0us;
  player.state =
      is_refused && player.fog_stripe_count + player.direct_stripe_count < data_stripe_count
          ? State::starved
          : State::playing;
  if (status.latest_age >= stall_threshold) player.state = State::stalled;
}

void ViewerMeter::advance_time(TimePoint now) {
  for (auto& [group, figures] : groups_)
    figures.playing_count = figures.starved_count = figures.stalled_count = figures.waiting_count =
        0;
  boost::unordered::erase_if(players_, [&](auto& entry) {
    Player& player = entry.second;
    add_time(now, player);
    if (now - player.sample_time > silence_timeout) player.state = State::uncounted;
    player.group->playing_count += player.state == State::playing ? 1 : 0;
    player.group->starved_count += player.state == State::starved ? 1 : 0;
    player.group->stalled_count += player.state == State::stalled ? 1 : 0;
    player.group->waiting_count += player.state == State::waiting ? 1 : 0;
    // A player that returns within the grace period is not a further viewer with a skip.
    return now - player.sample_time > 5 * silence_timeout;
  });
}

GroupFigures& ViewerMeter::find_group(const edge::PlayerSample& sample, ClientKind client) {
  std::string_view isp_name = find_isp_(sample.address);
  if (!isp_names_.contains(isp_name)) {
    if (isp_names_.size() >= max_isp_count) isp_name = other_isps_name;
    isp_names_.emplace(isp_name);
  }
  return groups_[{std::string{sample.stream_name}, client, std::string{isp_name}}];
}

void ViewerMeter::add_counts(TimePoint now, const PlayerUpdate& update, Player& player) {
  const auto limit_count = [&](std::uint32_t count) {
    const auto allowed_count =
        static_cast<std::uint32_t>(std::min<double>(count, player.chunks.get_token_count(now)));
    player.chunks.consume_tokens(now, allowed_count);
    return allowed_count;
  };
  ViewerTotals& totals = player.group->totals;
  const std::uint32_t skipped_count = limit_count(update.skipped_count);
  const std::uint32_t played_count = limit_count(update.played_count);
  totals.skipped_count += skipped_count;
  totals.played_count += played_count;
  if (skipped_count > 0 && !std::exchange(player.has_skipped, true)) ++totals.skipping_count;
  if (update.max_delay > 0us) totals.delays.add_duration(update.max_delay, played_count);
}

void ViewerMeter::add_time(TimePoint now, Player& player) {
  const TimePoint end_time = std::min(now, player.sample_time + silence_timeout);
  // Whole milliseconds, so that the rest counts at the next call.
  const std::int64_t duration_ms =
      std::max<std::int64_t>((end_time - player.counted_time) / 1ms, 0);
  player.counted_time = end_time < now ? now : player.counted_time + duration_ms * 1ms;
  if (player.state == State::uncounted) return;
  ViewerTotals& totals = player.group->totals;
  if (player.state == State::waiting) {
    totals.waiting_ms += duration_ms;
    totals.cdn_ms += player.has_overflow_url ? duration_ms : 0;
  } else if (player.state == State::starved) {
    totals.starved_ms += duration_ms;
  } else if (player.state == State::stalled) {
    totals.stalled_ms += duration_ms;
  } else {
    const int stripe_count = std::max(player.fog_stripe_count + player.direct_stripe_count, 1);
    totals.playing_ms += duration_ms;
    totals.fog_ms += duration_ms * player.fog_stripe_count / stripe_count;
    totals.bit_count += duration_ms * player.rate_kbps;
  }
}

}  // namespace fogrelay::sessions
