#include "roles/player/delivery_metrics.h"

namespace fogrelay::player {

void collect_delivery_metrics(const Timeline& timeline, const FogSources& fog,
                              const EdgeClient& client, MetricSink& sink) {
  const PlaybackCounters& counters = timeline.get_counters();
  const AssemblyCounters assembly = timeline.sum_assembly_counters();
  sink.add_count("player_played_chunks_total", "Chunks played.", counters.played_count);
  sink.add_count("player_skipped_chunks_total", "Chunks skipped.", counters.skipped_count);
  for (std::size_t index = 0; index < skip_evidence_names.size(); ++index) {
    sink.add_labeled_metric("player_skip_evidence_total",
                            "Skipped chunks, by what the player had requested from edges.",
                            {{"evidence", std::string{skip_evidence_names.at(index)}}},
                            static_cast<double>(counters.evidence_counts.at(index)));
  }
  sink.add_count("player_unlogged_gaps_total", "Gaps whose skips the log had no room to keep open.",
                 counters.dropped_range_count);
  sink.add_count("player_corrupt_chunks_total", "Failed verifications.", assembly.corrupt_count);
  sink.add_count("player_fog_bytes_total", "Played bytes from fog nodes.", counters.fog_byte_count);
  sink.add_count("player_edge_bytes_total", "Played bytes from edges.", counters.edge_byte_count);
  sink.add_count("player_received_stripes_total", "Stripes received.", assembly.stripe_count);
  sink.add_count("player_requested_stripes_total", "Stripes requested from edges as repairs.",
                 client.get_requested_count());
  sink.add_count("player_source_failures_total", "Fog subscriptions that failed or were refused.",
                 fog.get_failure_count());
  sink.add_count("player_fog_stripes", "Live fog stripes.", fog.get_supply().live.count());
}

}  // namespace fogrelay::player
