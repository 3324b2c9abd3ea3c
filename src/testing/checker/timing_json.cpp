#include "testing/checker/timing_json.h"

namespace fogrelay::checker {
namespace {

// `delays` has no infinite value.
Json describe_delays(const Histogram& delays) {
  const auto get_quantile = [&](std::uint64_t per_mille) {
    return delays.get_count() == 0 ? Json{} : Json(delays.get_quantile(per_mille).value_or(0));
  };
  return {{"count", delays.get_count()},
          {"p50", get_quantile(500)},
          {"p90", get_quantile(900)},
          {"p99", get_quantile(990)},
          {"max", get_quantile(1000)}};
}

Histogram collect_relay_delays(const Record& record, const ChunkCatalogs& catalogs,
                               RelayPhase phase) {
  Histogram delays;
  for (const ChunkArrivals& arrivals : record.timing.arrivals) {
    if (arrivals.phase != phase || arrivals.track.value >= catalogs.size()) continue;
    const CatalogChunk* chunk = catalogs[arrivals.track.value].find_chunk(arrivals.sequence);
    if (chunk == nullptr || !chunk->is_t0_exact || chunk->t0 < 0us) continue;
    for (std::size_t index = 0; index < arrivals.counts.size(); ++index) {
      const RunTime time = std::chrono::milliseconds{arrivals.first_ms + index};
      delays.add_value(to_milliseconds(time - chunk->t0), arrivals.counts[index]);
    }
  }
  return delays;
}

Json describe_chunk_phases(const Record& record, const ChunkCatalogs& catalogs,
                           const Histogram& release_delays) {
  Json phases;
  const auto add_player_phase = [&](std::string_view name, PlayerPhase phase) {
    const std::vector<Histogram>& delays = record.timing.phase_delays_ms;
    const auto index = static_cast<std::size_t>(phase);
    phases[name] = describe_delays(index < delays.size() ? delays[index] : Histogram{});
  };
  add_player_phase("input_complete", PlayerPhase::input_complete);
  for (std::size_t index = 0; index < relay_phase_names.size(); ++index) {
    phases[relay_phase_names[index]] =
        describe_delays(collect_relay_delays(record, catalogs, static_cast<RelayPhase>(index)));
  }
  add_player_phase("first_stripe", PlayerPhase::first_stripe);
  add_player_phase("decodable", PlayerPhase::decodable);
  add_player_phase("decodable_in_order", PlayerPhase::decodable_in_order);
  phases["released"] = describe_delays(release_delays);
  add_player_phase("direct_limit", PlayerPhase::direct_limit);
  add_player_phase("path_limit", PlayerPhase::path_limit);
  return phases;
}

// Of the played chunks whose delay is at least the quantile `per_mille` / 1000.
Json describe_causes(const TimingRecord& timing, const Histogram& release_delays,
                     std::uint64_t per_mille) {
  const std::uint64_t min_delay_ms = release_delays.get_quantile(per_mille).value_or(0);
  const std::uint64_t total_count = release_delays.count_values_from(min_delay_ms);
  const auto compute_share = [&](const Histogram& delays) {
    return static_cast<double>(delays.count_values_from(min_delay_ms)) /
           static_cast<double>(std::max<std::uint64_t>(total_count, 1));
  };
  Json result{{"min_ms", min_delay_ms}, {"count", total_count}};
  const CauseDelays no_delays;
  for (std::size_t index = 0; index < delay_cause_names.size(); ++index) {
    const CauseDelays& delays =
        index < timing.cause_delays.size() ? timing.cause_delays[index] : no_delays;
    result["own"][delay_cause_names[index]] = compute_share(delays.own_ms);
    result["inherited"][delay_cause_names[index]] = compute_share(delays.inherited_ms);
  }
  return result;
}

Json describe_join_phase(const Record& record, std::optional<RunTime> SessionRecord::*member) {
  Histogram delays;
  for (const SessionRecord& session : record.sessions) {
    if (const std::optional<RunTime>& time = session.*member)
      delays.add_value(to_milliseconds(*time - session.join_time));
  }
  Json phase = describe_delays(delays);
  phase["unreached"] = record.sessions.size() - delays.get_count();
  return phase;
}

}  // namespace

Json create_timing_json(const Record& record, const ChunkCatalogs& catalogs,
                        Histogram release_delays_ms) {
  release_delays_ms.infinite_count = 0;
  return {{"chunk_ms", describe_chunk_phases(record, catalogs, release_delays_ms)},
          {"causes",
           {{"all", describe_causes(record.timing, release_delays_ms, 0)},
            {"slowest_10_percent", describe_causes(record.timing, release_delays_ms, 900)},
            {"slowest_1_percent", describe_causes(record.timing, release_delays_ms, 990)}}},
          {"join_ms",
           {{"answer", describe_join_phase(record, &SessionRecord::answer_time)},
            {"admission", describe_join_phase(record, &SessionRecord::admission_time)},
            {"first_play", describe_join_phase(record, &SessionRecord::first_play_time)},
            {"fed_by_fog", describe_join_phase(record, &SessionRecord::fog_play_time)}}}};
}

}  // namespace fogrelay::checker
