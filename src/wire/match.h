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
  // False for the serial 0, and for the serial 1 of end_migrated_match.
  [[nodiscard]] bool has_assigned_serial(std::string_view stream_name) const;

  void set_serial(const std::string& stream_name, std::uint32_t serial);
  // Both are idempotent.
  void end_match(const std::string& stream_name);
  void start_match(const std::string& stream_name);
  // Like end_match, for controls from before 0.4.0. Those before 0.3.0 have no serials, so each of
  // their matches reads as 0, and each break as 1.
  void end_migrated_match(const std::string& stream_name);

  bool operator==(const MatchTable&) const = default;

 private:
  struct Entry {
    std::string stream_name;
    std::uint32_t serial = 0;
    bool is_migrated = false;
    bool operator==(const Entry&) const = default;
  };

  std::map<std::uint64_t, Entry> entries_;  // By stream id.
};

}  // namespace fogrelay::inline wire
