// What a group of viewers has experienced. Totals add up over groups, edges and periods.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "base/units.h"

namespace fogrelay::sessions {

// `tcp` is a native player or a browser without usable UDP.
enum class ClientKind : std::uint8_t { native, browser, tcp, rehearsal };
inline constexpr std::array<std::string_view, 4> client_names{"native", "browser", "tcp",
                                                              "rehearsal"};

struct ViewerGroup {
  std::string stream_name;
  ClientKind client{};
  std::string isp_name;  // Empty if it is unknown.

  [[nodiscard]] std::string_view get_client_name() const {
    return client_names.at(static_cast<std::size_t>(client));
  }
  auto operator<=>(const ViewerGroup&) const = default;
};

struct DurationHistogram {
  // By the upper bound of the bucket in milliseconds: at most 1/32 above its values.
  std::map<std::uint32_t, std::int64_t> counts;

  void add_duration(Duration duration, std::int64_t count = 1);
  // nullopt if it is empty.
  [[nodiscard]] std::optional<std::uint32_t> get_quantile_ms(double fraction) const;
  bool operator==(const DurationHistogram&) const = default;
};

// The times are sums over the viewers.
struct ViewerTotals {
  std::int64_t playing_ms = 0;
  std::int64_t fog_ms = 0;  // The part of playing_ms in proportion to the stripes from fog nodes.
  std::int64_t starved_ms = 0;
  std::int64_t stalled_ms = 0;  // The edge had no new chunk.
  std::int64_t waiting_ms = 0;
  // The time on a CDN of viewers that wait, which is also in waiting_ms, or are outside the
  // rollout.
  std::int64_t cdn_ms = 0;
  // Players report these two after an outage in which no edge heard them, so they may belong to
  // earlier intervals.
  std::int64_t absence_ms = 0;
  std::int64_t cdn_absence_ms = 0;  // Of viewers with a CDN. It is no part of absence_ms.
  std::int64_t bit_count = 0;       // playing_ms times the mean rate of the rendition.
  std::int64_t start_count = 0;
  // These three, and the absences, are negative in an interval in which players have withdrawn more
  // than they have offered. See PlaybackReport.
  std::int64_t skipping_count = 0;  // Players with their first skip of a match.
  std::int64_t played_count = 0;
  std::int64_t skipped_count = 0;
  DurationHistogram delays;  // Of the played chunks, at their release.
  DurationHistogram waits;   // From a player's first request to its admission.

  void add_totals(const ViewerTotals& other);
  bool operator==(const ViewerTotals&) const = default;
};

using ViewerGroupTotals = std::map<ViewerGroup, ViewerTotals>;

// The JSON form omits zeros, and has a negative count as "withdrawn_NAME", which 0.4.0 ignores.
// from_json throws nlohmann::json::exception or std::invalid_argument.
void to_json(nlohmann::json& json, const ViewerTotals& totals);
void from_json(const nlohmann::json& json, ViewerTotals& totals);

}  // namespace fogrelay::sessions
