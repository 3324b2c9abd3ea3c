#include "apps/sessions/session_record.h"

#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "drivers/posix/time_text.h"
#include "transport/playback_counts.h"

namespace fogrelay::sessions {
namespace {

constexpr int min_silence_seconds = 5;
constexpr Duration min_stream_pause = 2s;
constexpr Duration min_notable_queue_delay = 500ms;

// The bits of SessionRecord::condition_mask: only append, here and in add_sample.
constexpr std::array condition_texts{
    "the viewer waited for admission",
    "the viewer's connection was too slow for the rendition",
    "the edge lacked capacity and refused data",
    "the edge was starting, draining or overloaded, or had lost the origin",
    "the edge received no stream from the origin",
    "the player was out of contact with this edge",
    "the edge's send queue was long",
};

// The highest four bits of condition_mask are 0, or a DenialCause plus 1.
constexpr int denial_shift = 12;
constexpr int omission_shift = denial_shift - 1;  // See mark_omissions.
// The four bits below that are 0 if it is unknown, or else 1 plus the minutes between the starts of
// the session's first minute and of the record's.
constexpr int age_shift = omission_shift - 4;
constexpr int max_age_code = 15;
static_assert(condition_texts.size() <= age_shift && denial_cause_names.size() < 16);

// By SwitchReason. Empty if the rendition was not lowered.
constexpr std::array<std::string_view, 8> switch_texts{
    "",
    "the rendition was lowered for the viewer's slow connection",
    "the rendition was lowered because the service lacked capacity",
    "the rendition was lowered to the viewer's own limit",
    "",
    "",
    "the rendition was lowered because spare capacity was needed",
    "the encoder had stopped the previous rendition",
};

template <typename Integer>
Integer saturate_integer(std::int64_t value) {
  return static_cast<Integer>(
      std::clamp<std::int64_t>(value, 0, std::numeric_limits<Integer>::max()));
}

ChunkTotals split_totals(const PlaybackTotals& totals) {
  return {totals.played_count,
          saturate_integer<std::uint32_t>(std::int64_t{totals.skipped_count} -
                                          totals.refused_count - totals.corrupt_count),
          totals.refused_count, totals.corrupt_count};
}

// Raises `totals` to `new_totals`, and returns the increase.
ChunkTotals advance_totals(ChunkTotals& totals, const ChunkTotals& new_totals) {
  ChunkTotals increase{};
  for (std::size_t index = 0; index < totals.size(); ++index) {
    increase[index] = new_totals[index] - std::min(totals[index], new_totals[index]);
    totals[index] += increase[index];
  }
  return increase;
}

// `index` is one of ChunkTotals.
nlohmann::json& get_count(nlohmann::json& record, std::size_t index) {
  return index == 0 ? record["played"]
                    : record["skipped"][get_skip_reason_name(static_cast<SkipReason>(index - 1))];
}

void set_merged_counts(nlohmann::json& record, const ChunkTotals& counts) {
  for (std::size_t index = 0; index < counts.size(); ++index)
    get_count(record, index) = counts[index];
  if (counts == ChunkTotals{counts.front()}) {
    record.erase("first_skip");
    record.erase("last_skip");
  } else if (!record.contains("first_skip")) {
    record["first_skip"] = record["last_skip"] = nlohmann::json(record.at("start"));
    record.at("causes").push_back("the player's earlier reports of these skips were lost");
  }
}

bool has_skips(const SessionRecord& record) { return std::ranges::max(record.skip_counts) > 0; }

std::vector<std::string> list_causes(const SessionRecord& record) {
  if (const int code = record.condition_mask >> denial_shift; code > 0) {
    return {fmt::format("the edge denied the account: {}",
                        get_denial_cause_name(static_cast<DenialCause>(code - 1)))};
  }
  std::vector<std::string> causes;
  for (std::size_t index = 0; index < condition_texts.size(); ++index) {
    if ((record.condition_mask >> index & 1) != 0) causes.emplace_back(condition_texts[index]);
  }
  if (record.skip_counts[static_cast<std::size_t>(SkipReason::corrupt)] > 0) {
    causes.emplace_back("a fog node sent corrupt data");
  }
  if (causes.empty() && has_skips(record)) {
    causes.emplace_back("data was lost or late on the path to the viewer; this edge had capacity");
  }
  const auto reason_index = static_cast<std::size_t>(record.switch_reason);
  if (reason_index < switch_texts.size() && !switch_texts[reason_index].empty()) {
    causes.emplace_back(switch_texts[reason_index]);
  }
  return causes;
}

// Sets the bits from age_shift on, if `sample` tells when its totals began.
// PlayerUpdate::session_age does not, because it restarts with each lease. The age in a stale
// update is too low.
void add_session_age(SessionRecord& record, const edge::PlayerSample& sample, std::uint8_t second) {
  if (!sample.update.report || sample.is_stale) return;
  const Duration age = sample.update.report->session_age_s * 1s;
  if (age <= 0us || age > max_age_code * 1min) return;
  // The age is rounded up, and `second` down.
  const std::int64_t code = 1 + (age - 1s - second * 1s + 59s) / 1min;
  record.condition_mask &= ~(max_age_code << age_shift);
  if (code <= max_age_code) record.condition_mask |= code << age_shift;
}

}  // namespace

SessionRecord start_record(const edge::PlayerSample& sample, std::uint8_t second) {
  const auto rate_kbps = static_cast<std::uint32_t>(sample.mean_rate.bits_per_second / 1000);
  return {.viewer_id = sample.viewer_id,
          .player_id = static_cast<std::uint32_t>(sample.update.player_id),
          .rate_kbps = sample.status.is_admitted ? rate_kbps : 0,
          .track_id = sample.status.track_id.value,
          .first_second = second,
          .last_second = second,
          .totals = split_totals(
              subtract_totals(sample.update.totals, get_playback_counts(sample.update)))};
}

SessionRecord start_denial_record(std::uint64_t viewer_id, DenialCause cause, std::uint8_t second) {
  return {
      .viewer_id = viewer_id,
      .condition_mask = static_cast<std::uint16_t>((static_cast<int>(cause) + 1) << denial_shift),
      .first_second = second,
      .last_second = second};
}

void mark_omissions(SessionRecord& record) { record.condition_mask |= 1 << omission_shift; }

bool is_same_session(const SessionRecord& left, const SessionRecord& right) {
  return left.player_id == right.player_id && left.track_id == right.track_id &&
         left.rate_kbps == right.rate_kbps &&
         left.condition_mask >> denial_shift == right.condition_mask >> denial_shift;
}

void add_sample(SessionRecord& record, const edge::PlayerSample& sample, std::uint8_t second) {
  const PlayerUpdate& update = sample.update;
  const EdgeStatus& status = sample.status;
  const std::array<bool, condition_texts.size()> conditions{
      !status.is_admitted,
      update.is_downlink_slow || (update.refused_count > 0 && sample.are_refusals_due_to_downlink),
      (update.refused_count > 0 && !sample.are_refusals_due_to_downlink) ||
          (status.is_admitted && !status.is_unavailable && status.retry_after > 0us),
      status.is_unavailable,
      status.latest_age >= min_stream_pause,
      status.is_admitted && second - record.last_second >= min_silence_seconds,
      status.queue_delay >= min_notable_queue_delay};
  // Without a session, only the counts have a meaning.
  for (std::size_t index = 0; index < conditions.size() && !sample.is_refused; ++index) {
    record.condition_mask |= conditions[index] ? 1 << index : 0;
  }
  add_session_age(record, sample, second);
  const ChunkTotals counts = advance_totals(record.totals, split_totals(update.totals));
  if (counts != ChunkTotals{counts.front()}) {
    if (!has_skips(record)) record.first_skip_second = second;
    record.last_skip_second = second;
  }
  for (std::size_t index = 0; index < counts.size(); ++index) {
    std::uint16_t& count = index == 0 ? record.played_count : record.skip_counts.at(index - 1);
    count = saturate_integer<std::uint16_t>(std::int64_t{count} + counts[index]);
  }
  record.max_delay_ms =
      std::max(record.max_delay_ms, saturate_integer<std::uint16_t>(update.max_delay / 1ms));
  record.max_queue_delay_ms = std::max(record.max_queue_delay_ms,
                                       saturate_integer<std::uint16_t>(status.queue_delay / 1ms));
  record.last_second = second;
  record.transport = sample.transport;
  // A leaving update has only the supply that its edge remembers.
  if (update.is_leaving && record.fog_stripe_count + record.direct_stripe_count > 0) return;
  record.fog_stripe_count = saturate_integer<std::uint8_t>(update.fog_stripe_count);
  record.direct_stripe_count = saturate_integer<std::uint8_t>(
      std::int64_t{update.other_direct_count} + count_stripes(status.direct_mask));
  record.switch_reason = static_cast<SwitchReason>(update.switch_reason);
}

nlohmann::json describe_record(Minute minute, const SessionRecord& record) {
  const auto format_time = [&](std::uint8_t second) {
    return posix::format_utc_time(minute * 1min + second * 1s);
  };
  const char* transport_name = record.transport == Transport::udp   ? "udp"
                               : record.transport == Transport::tcp ? "tcp"
                                                                    : "webrtc";
  nlohmann::json json{{"start", format_time(record.first_second)},
                      {"end", format_time(record.last_second)},
                      {"player", fmt::format("{:08x}", record.player_id)},
                      {"transport", transport_name},
                      {"track", record.track_id},
                      {"rate_kbps", record.rate_kbps},
                      {"max_delay_ms", record.max_delay_ms},
                      {"max_queue_delay_ms", record.max_queue_delay_ms},
                      {"fog_stripes", record.fog_stripe_count},
                      {"edge_stripes", record.direct_stripe_count},
                      {"played", record.played_count},
                      {"causes", list_causes(record)}};
  for (std::size_t index = 0; index < record.skip_counts.size(); ++index) {
    json["skipped"][get_skip_reason_name(static_cast<SkipReason>(index))] =
        record.skip_counts[index];
  }
  if ((record.condition_mask >> omission_shift & 1) != 0) {
    json["causes"].push_back(
        "further records of this account and minute exceeded the edge's limit");
  }
  if (has_skips(record)) {
    json["first_skip"] = format_time(record.first_skip_second);
    json["last_skip"] = format_time(record.last_skip_second);
  }
  // A record of 0.3.0 has counts and no totals.
  if (record.totals != ChunkTotals{} || (record.played_count == 0 && !has_skips(record)))
    json["totals"] = record.totals;
  if (const int code = record.condition_mask >> age_shift & max_age_code; code > 0)
    json["session_start_minute"] = minute - (code - 1);
  return json;
}

void merge_counts(nlohmann::json& records, Minute first_minute) {
  struct Player {
    ChunkTotals totals{UINT32_MAX, UINT32_MAX, UINT32_MAX, UINT32_MAX};  // Before its first record.
    std::multimap<std::uint64_t, nlohmann::json*> records;  // By the sum of their totals.
  };
  std::map<std::string, Player> players;
  for (nlohmann::json& record : records) {
    const bool has_start = record.value("session_start_minute", Minute{-1}) >= first_minute;
    record.erase("session_start_minute");
    if (!record.contains("totals")) continue;
    const ChunkTotals totals = record["totals"];
    Player& player = players[record.at("player")];
    if (has_start) player.totals = {};  // A crash may have lost the session's first records.
    player.records.emplace(std::reduce(totals.begin(), totals.end(), std::uint64_t{0}), &record);
    for (std::size_t index = 0; index < totals.size(); ++index) {
      const std::uint32_t count = std::min<std::uint32_t>(totals[index], get_count(record, index));
      player.totals[index] = std::min(player.totals[index], totals[index] - count);
    }
  }
  for (auto& [id, player] : players) {
    for (const auto& [sum, record] : player.records) {
      set_merged_counts(*record, advance_totals(player.totals, record->at("totals")));
      record->erase("totals");
    }
  }
}

}  // namespace fogrelay::sessions
