// The matches of a stream, and the table of each stream's current one.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/units.h"

namespace fogrelay::inline wire {

// One match of one stream, or the break after it.
struct MatchId {
  std::uint64_t stream_id = 0;  // From derive_stream_id. Zero: the first match of any stream.
  std::uint32_t serial = 0;     // Increases when a match of the stream ends, and when one starts.

  bool operator==(const MatchId&) const = default;
  // True if the right to watch *this includes `match`. The server that names `match` may lag.
  [[nodiscard]] bool covers_match(const MatchId& match) const {
    return (stream_id == 0 || stream_id == match.stream_id) && serial >= match.serial;
  }
  // A match and the break after it have the same result for each of these four.
  [[nodiscard]] std::uint32_t get_index() const { return serial / 2; }
  [[nodiscard]] MatchId get_match() const { return {stream_id, 2 * get_index()}; }
  [[nodiscard]] MatchId get_break() const { return {stream_id, 2 * get_index() + 1}; }
  [[nodiscard]] MatchId get_next_match() const { return {stream_id, 2 * get_index() + 2}; }
};

// True for the time between `end-match` and `start-match`.
[[nodiscard]] inline bool is_break(const MatchId& match) { return match == match.get_break(); }

// When an operator first ran the `end-match` that started the break `serial`.
struct BreakStart {
  std::uint32_t serial = 0;
  Duration wall_time{};  // Since the Unix epoch.
  bool operator==(const BreakStart&) const = default;
};

// The current match or break of each stream. A stream without an entry has the serial 0.
class MatchTable {
 public:
  [[nodiscard]] MatchId get_match(std::uint64_t stream_id) const;
  [[nodiscard]] MatchId get_match(std::string_view stream_name) const;
  [[nodiscard]] bool has_ended(std::string_view stream_name) const {
    return is_break(get_match(stream_name));
  }
  [[nodiscard]] std::set<std::string> list_ended_streams() const;
  // By stream name. It omits the serial 0.
  [[nodiscard]] std::map<std::string, MatchId> list_matches() const;
  // The start of the stream's latest break for which it is known. `start-match` keeps it.
  [[nodiscard]] std::optional<BreakStart> find_break_start(std::uint64_t stream_id) const;
  // The start of the first break after `match` for which it is known.
  [[nodiscard]] std::optional<BreakStart> find_break_start_after(const MatchId& match) const;
  // By stream name, and then by serial.
  [[nodiscard]] std::multimap<std::string, BreakStart> list_break_starts() const;

  void set_serial(const std::string& stream_name, std::uint32_t serial);
  // Both are idempotent.
  void end_match(const std::string& stream_name);
  void start_match(const std::string& stream_name);
  // Keeps the earliest time of each of the last few breaks. Returns true if `start` is taken.
  bool add_break_start(const std::string& stream_name, const BreakStart& start);

  bool operator==(const MatchTable&) const = default;

 private:
  struct Entry {
    std::string stream_name;
    std::uint32_t serial = 0;
    std::map<std::uint32_t, Duration> break_times;  // By serial.
    bool operator==(const Entry&) const = default;
  };

  std::map<std::uint64_t, Entry> entries_;  // By stream id.
};

}  // namespace fogrelay::inline wire
