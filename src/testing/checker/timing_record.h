// When chunks passed each phase of their way, and what delayed them. No check reads it.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "testing/checker/histogram.h"
#include "testing/checker/run_description.h"

namespace fogrelay::checker {

enum class RelayPhase : std::uint8_t { left_origin, reached_edge, reached_fog_node };
inline constexpr std::array<std::string_view, 3> relay_phase_names{"left_origin", "reached_edge",
                                                                   "reached_fog_node"};

// The times at which one chunk passed one RelayPhase. Only the merged record has the chunk's t0.
struct ChunkArrivals {
  SequenceNumber sequence;
  TrackId track;
  RelayPhase phase{};
  std::uint64_t first_ms = 0;         // Since time 0, rounded up.
  std::vector<std::uint32_t> counts;  // For each millisecond from first_ms.

  void add_time(std::uint64_t time_ms, std::uint32_t count);
};

enum class PlayerPhase : std::uint8_t {
  input_complete,
  direct_limit,
  path_limit,
  first_stripe,
  decodable,
  decodable_in_order,
};

// See docs/bench.md#causes.
enum class DelayCause : std::uint8_t {
  session_start,
  rendition_switch,
  keyframe_hold,
  player_wait,
  skip,
  slow_line,
  tcp,
  repair,
  chunk_duration,
  first_stripe,
  last_stripe,
};
inline constexpr std::array<std::string_view, 11> delay_cause_names{
    "session_start", "rendition_switch", "keyframe_hold", "player_wait", "skip", "slow_line", "tcp",
    "repair",        "chunk_duration",   "first_stripe",  "last_stripe"};

// The release delays of the played chunks with one DelayCause.
struct CauseDelays {
  Histogram own_ms;
  Histogram inherited_ms;  // The chunk waited for an earlier one, which had the cause.
};

// Wire bytes from fog nodes to players.
struct SiteTraffic {
  std::uint64_t received_bytes = 0;
  std::uint64_t borrowed_bytes = 0;  // Of received_bytes: from another site.
  std::uint64_t sent_bytes = 0;
  std::uint64_t lent_bytes = 0;  // Of sent_bytes: to another site.
};

struct TimingRecord {
  void add_arrival(RunTime time, RelayPhase phase, TrackId track, SequenceNumber sequence);
  void add_record(const TimingRecord& other);
  // These three grow their vector as needed.
  [[nodiscard]] Histogram& get_phase_delays(PlayerPhase phase);
  [[nodiscard]] CauseDelays& get_cause_delays(DelayCause cause);
  [[nodiscard]] SiteTraffic& get_site_traffic(std::size_t site_index);

  std::vector<ChunkArrivals> arrivals;     // Sorted by sequence, track and phase.
  std::vector<Histogram> phase_delays_ms;  // By PlayerPhase: since t0.
  std::vector<CauseDelays> cause_delays;   // By DelayCause.
  std::vector<SiteTraffic> site_traffic;   // By site.
};

}  // namespace fogrelay::checker
