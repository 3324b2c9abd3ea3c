#include "apps/sessions/viewer_meter.h"

#include "transport/playback_counts.h"
#include "wire/rehearsal.h"

namespace fogrelay::sessions {
namespace {

// A player that is in contact, but plays nothing. A new one may first wait for a keyframe.
constexpr Duration progress_timeout = 3s;
constexpr Duration first_progress_timeout = 10s;
// A modified player can report anything, so each counts for no more chunks than its time allows.
constexpr double max_chunk_rate_ratio = 2;
constexpr Duration max_backlog = 10s;  // Of the chunks before its admission.
constexpr Duration max_age = 24h;
// A player that returns within it is not a further start.
constexpr Duration entry_timeout = 20s;
// A player whose last answer was lost repeats its offer when it returns.
constexpr Duration open_offer_timeout = 10min;
constexpr std::size_t max_player_count = 1'000'000;

ClientKind get_client_kind(const edge::PlayerSample& sample) {
  if (is_rehearsal_viewer(sample.viewer_id)) return ClientKind::rehearsal;
  if (sample.transport == Transport::tcp) return ClientKind::tcp;
  return Address{.transport = sample.transport}.is_browser() ? ClientKind::browser
                                                             : ClientKind::native;
}

Duration clamp_age(Duration age) { return std::clamp(age, Duration{}, max_age); }

ViewerTotals& get_increase(GroupFigures& group) {
  return group.increase ? *group.increase : group.increase.emplace();
}

bool is_served(ViewerState state) {
  return state == ViewerState::playing || state == ViewerState::starved ||
         state == ViewerState::stalled;
}

// True if the player and the edge both know of the admission. Up to four edges admit a player, and
// it confirms one of them by reporting its session's age.
bool is_admission_confirmed(const edge::PlayerSample& sample) {
  return sample.status.is_admitted && sample.update.session_age > 0us;
}

bool is_counted_here(const edge::PlayerSample& sample) {
  const PlayerUpdate& update = sample.update;
  return update.report ? update.report->presence != ViewerPresence::elsewhere
                       : sample.status.is_admitted || !update.is_queued_elsewhere;
}

// A player of 0.4.0 sends no PlaybackReport, and only increases.
ViewerCounts get_reported_counts(const edge::PlayerSample& sample, ViewerCounts counts) {
  const PlayerUpdate& update = sample.update;
  if (!update.report) {
    counts.played_count += update.played_count;
    counts.skipped_count += update.skipped_count;
    if (update.skipped_count > 0 && update.skipped_count >= update.totals.skipped_count)
      counts.first_skip_count = 1;
    return counts;
  }
  counts = update.report->accepted;
  // If the answer still reaches the player, its next update has the offer as accepted.
  if (sample.is_stale && !update.is_leaving) return counts;
  for (const auto member : viewer_count_members) counts.*member += update.report->offered.*member;
  return counts;
}

}  // namespace

void ViewerMeter::add_sample(TimePoint now, const edge::PlayerSample& sample) {
  const PlayerUpdate& update = sample.update;
  Player* player = find_or_add_player(now, sample);
  if (player == nullptr || update.send_time < player->send_time) return;
  player->send_time = update.send_time;
  add_time(now, *player);
  if (now - player->sample_time > viewer_silence_timeout) set_state(*player, ViewerState::gone);
  if (const ClientKind client = get_client_kind(sample);
      update.is_home && (!player->has_stream_name || client != player->client)) {
    set_state(*player, ViewerState::gone);
    set_offered_skip_count(*player, 0);
    player->client = client;
    player->has_stream_name = !sample.stream_name.empty();
    player->group = &find_group(sample, client);
  }
  // After a long pause of the edge, the viewer may have moved since it sent the update.
  const bool is_outdated =
      sample.is_stale && player->state == ViewerState::gone && player->has_started;
  player->sample_time = now;
  if (!update.is_leaving) {
    // A player of 0.4.0 does not report its CDN, and a rollout presumes one.
    player->has_cdn =
        !sample.status.overflow_url.empty() ||
        (update.report ? update.report->has_cdn : sample.is_outside_rollout) ||
        (!sample.status.is_admitted && has_playlist_ && has_playlist_(update.stream_name));
  }
  add_counts(now, sample, *player);
  if (!is_admission_confirmed(sample) || !update.is_home ||
      std::exchange(player->played_total, update.totals.played_count) != update.totals.played_count)
    player->progress_time = now;
  if (is_admission_confirmed(sample) && !update.is_leaving) add_admission(now, sample, *player);
  if (player->track_id != sample.status.track_id) {
    set_state(*player, ViewerState::gone);
    player->track_id = sample.status.track_id;
  }
  if (!is_outdated) set_state(*player, find_state(now, sample, *player));
}

ViewerMeter::Player* ViewerMeter::find_or_add_player(TimePoint now,
                                                     const edge::PlayerSample& sample) {
  const PlayerUpdate& update = sample.update;
  const std::pair key{sample.viewer_id, update.player_id};
  if (const auto entry = players_.find(key); entry != players_.end()) return &entry->second;
  const ViewerCounts accepted = update.report ? update.report->accepted : ViewerCounts{};
  const bool is_present =
      update.is_home && !update.is_leaving && sample.status.stream_error == StreamError::none;
  if (players_.size() >= max_player_count ||
      (!is_present && get_reported_counts(sample, {}) == accepted)) {
    return nullptr;
  }
  // An earlier entry, or an earlier process, has counted what this site has accepted.
  const ClientKind client = get_client_kind(sample);
  const Player player{.group = &find_group(sample, client),
                      .request_time = now - clamp_age(update.running_duration),
                      .start_time = now,
                      .sample_time = now,
                      .counted_time = now,
                      .progress_time = now,
                      .send_time = update.send_time,
                      .base = accepted,
                      .reported = accepted,
                      .delay_count = accepted.played_count,
                      .client = client,
                      .has_stream_name = !sample.stream_name.empty()};
  return &players_.emplace(key, player).first->second;
}

void ViewerMeter::add_admission(TimePoint now, const edge::PlayerSample& sample, Player& player) {
  const PlayerUpdate& update = sample.update;
  const TimePoint admission_time = now - clamp_age(update.session_age);
  first_admission_time_ = std::min(first_admission_time_, admission_time);
  // A player of 0.4.0 does not report whether another edge has counted its start.
  const bool is_start = update.report ? update.report->has_uncounted_start
                                      : update.session_age < viewer_silence_timeout;
  if (!std::exchange(player.has_started, true) && is_start) {
    if (const auto match = match_start_times_.find(sample.stream_name);
        match != match_start_times_.end())
      player.request_time = std::max(player.request_time, match->second);
    ViewerTotals& totals = get_increase(*player.group);
    ++totals.start_count;
    totals.waits.add_duration(admission_time - player.request_time);
  }
  player.group->chunk_time = std::max(player.group->chunk_time, now - sample.status.latest_age);
  player.rate_kbps = static_cast<std::uint32_t>(sample.mean_rate.bits_per_second / 1000);
  player.fog_stripe_count = std::min(update.fog_stripe_count, max_stripes_per_player);
  player.direct_stripe_count = std::min(update.other_direct_count, data_stripe_count) +
                               count_stripes(sample.status.direct_mask);
}

ViewerState ViewerMeter::find_state(TimePoint now, const edge::PlayerSample& sample,
                                    const Player& player) const {
  const PlayerUpdate& update = sample.update;
  const EdgeStatus& status = sample.status;
  if (!update.is_home || update.is_leaving || !is_counted_here(sample) ||
      status.stream_error != StreamError::none) {
    return ViewerState::gone;
  }
  if (update.report && update.report->presence == ViewerPresence::arriving)
    return ViewerState::arriving;
  if (!status.is_admitted)
    return sample.is_outside_rollout && player.has_cdn ? ViewerState::on_cdn : ViewerState::waiting;
  if (!is_admission_confirmed(sample)) return ViewerState::gone;
  const bool is_refused = !status.is_unavailable && status.retry_after > 0us;
  if (status.latest_age >= viewer_stall_threshold) return ViewerState::stalled;
  if (is_refused && player.fog_stripe_count + player.direct_stripe_count < data_stripe_count)
    return ViewerState::starved;
  // A player may hold a keyframe, and with it all later chunks, until the playout deadline.
  const Duration timeout = std::max(
      playout_deadline_, player.played_total == 0 ? first_progress_timeout : progress_timeout);
  return now - player.progress_time > timeout ? ViewerState::stalled : ViewerState::playing;
}

void ViewerMeter::set_state(Player& player, ViewerState state) {
  auto& counts = player.group->viewer_counts;
  if (player.state != ViewerState::gone) --counts.at(static_cast<std::size_t>(player.state));
  if (state != ViewerState::gone) ++counts.at(static_cast<std::size_t>(state));
  if (is_served(state) != is_served(player.state))
    track_viewer_counts_[player.track_id] += is_served(state) ? 1 : -1;
  player.state = state;
}

std::uint32_t ViewerMeter::count_track_viewers(TrackId track_id) const {
  const auto entry = track_viewer_counts_.find(track_id);
  return entry == track_viewer_counts_.end() ? 0 : entry->second;
}

void ViewerMeter::advance_time(TimePoint now) {
  boost::unordered::erase_if(players_, [&](auto& entry) {
    Player& player = entry.second;
    add_time(now, player);
    if (now - player.sample_time > viewer_silence_timeout) {
      set_state(player, ViewerState::gone);
      set_offered_skip_count(player, 0);
    }
    if (now - player.sample_time <= entry_timeout) return false;
    player.has_started = false;
    player.request_time = now;
    return !player.has_open_offer || now - player.sample_time > open_offer_timeout;
  });
}

ViewerGroupTotals ViewerMeter::take_increases() {
  ViewerGroupTotals increases;
  for (auto& [group, figures] : groups_) {
    std::optional<ViewerTotals> increase = std::exchange(figures.increase, std::nullopt);
    if (increase) figures.totals.add_totals(*increase);
    figures.max_played_count = std::max(figures.max_played_count, figures.totals.played_count);
    figures.max_skipped_count = std::max(figures.max_skipped_count,
                                         figures.totals.skipped_count - figures.offered_skip_count);
    if (increase && *increase != ViewerTotals{})
      increases.emplace_hint(increases.end(), group, std::move(*increase));
  }
  return increases;
}

GroupFigures& ViewerMeter::find_group(const edge::PlayerSample& sample, ClientKind client) {
  std::string_view isp_name = find_isp_(sample.address);
  if (!isp_names_.contains(isp_name)) {
    if (isp_names_.size() >= max_isp_count) isp_name = other_isps_name;
    isp_names_.emplace(isp_name);
  }
  return groups_[{std::string{sample.stream_name}, client, std::string{isp_name}}];
}

void ViewerMeter::add_counts(TimePoint now, const edge::PlayerSample& sample, Player& player) {
  const PlayerUpdate& update = sample.update;
  const Duration age = update.report ? update.report->playing_age_s * 1s : update.session_age;
  player.start_time = std::min(player.start_time, now - clamp_age(age));
  const Duration duration = now - player.start_time + max_backlog;
  const double max_chunk_count = max_chunk_rate_ratio * to_seconds(duration) /
                                 to_seconds(std::max<Duration>(sample.min_chunk_interval, 1ms));
  player.reported = get_reported_counts(sample, player.reported);
  player.has_open_offer =
      update.report && update.report->offered != ViewerCounts{} && !update.is_leaving;
  // Returns the change. What exceeds `limit` stays in `reported`, and may count later.
  const auto count_member = [&](std::uint32_t ViewerCounts::*member, double limit) {
    const auto count = static_cast<std::uint32_t>(
        std::clamp<double>(static_cast<double>(player.reported.*member) - player.base.*member, 0,
                           std::max<double>(limit, player.counted.*member)));
    return std::int64_t{count} - std::exchange(player.counted.*member, count);
  };
  ViewerTotals& totals = get_increase(*player.group);
  totals.played_count += count_member(&ViewerCounts::played_count, max_chunk_count);
  totals.skipped_count += count_member(&ViewerCounts::skipped_count, max_chunk_count);
  if (player.has_open_offer) {
    const std::uint32_t accepted_count =
        std::max(update.report->accepted.skipped_count, player.base.skipped_count) -
        player.base.skipped_count;
    set_offered_skip_count(player, player.counted.skipped_count -
                                       std::min(player.counted.skipped_count, accepted_count));
  } else {
    set_offered_skip_count(player, 0);
  }
  totals.skipping_count += count_member(&ViewerCounts::first_skip_count, 2);
  (player.has_cdn ? totals.cdn_absence_ms : totals.absence_ms) +=
      count_member(&ViewerCounts::absence_ms, 1000 * to_seconds(duration));

  const std::uint32_t reported_count =
      update.report ? update.report->accepted.played_count + update.report->offered.played_count
                    : player.reported.played_count;
  const auto play_count = static_cast<std::uint32_t>(
      std::min<double>(reported_count, player.base.played_count + max_chunk_count));
  if (play_count <= player.delay_count) return;
  const std::uint32_t new_count = play_count - std::exchange(player.delay_count, play_count);
  if (update.report) {
    for (const auto& [delay, count] : decode_delay_ranks(update.report->delay_ranks, new_count))
      totals.delays.add_duration(delay, count);
  } else if (update.max_delay > 0us) {
    totals.delays.add_duration(update.max_delay, new_count);
  }
}

void ViewerMeter::set_offered_skip_count(Player& player, std::uint32_t count) {
  player.group->offered_skip_count +=
      std::int64_t{count} - std::exchange(player.offered_skip_count, count);
}

void ViewerMeter::add_time(TimePoint now, Player& player) {
  const TimePoint end_time = std::min(now, player.sample_time + viewer_silence_timeout);
  // Whole milliseconds, so that the rest counts at the next call.
  const std::int64_t duration_ms =
      std::max<std::int64_t>((end_time - player.counted_time) / 1ms, 0);
  player.counted_time = end_time < now ? now : player.counted_time + duration_ms * 1ms;
  if (player.state == ViewerState::gone || player.state == ViewerState::arriving) return;
  ViewerTotals& totals = get_increase(*player.group);
  if (player.state == ViewerState::waiting) {
    totals.waiting_ms += duration_ms;
    totals.cdn_ms += player.has_cdn ? duration_ms : 0;
  } else if (player.state == ViewerState::on_cdn) {
    totals.cdn_ms += duration_ms;
  } else if (player.state == ViewerState::starved) {
    totals.starved_ms += duration_ms;
  } else if (player.state == ViewerState::stalled) {
    totals.stalled_ms += duration_ms;
  } else {
    const int stripe_count = std::max(player.fog_stripe_count + player.direct_stripe_count, 1);
    totals.playing_ms += duration_ms;
    totals.fog_ms += duration_ms * player.fog_stripe_count / stripe_count;
    totals.bit_count += duration_ms * player.rate_kbps;
  }
}

}  // namespace fogrelay::sessions
