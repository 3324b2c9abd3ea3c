// What the operator's controls say about the match of one stream.
#pragma once

#include <map>
#include <string>

#include "base/units.h"

namespace fogrelay::playback {

struct MatchState {
  std::uint32_t serial = 0;  // MatchId::serial.
  bool has_ended = false;
  Duration start_wall_time{};  // Of start-match, on the operator's clock. Zero without one.
  bool operator==(const MatchState&) const = default;
};

// By stream name. An absent stream has the default state.
using MatchStates = std::map<std::string, MatchState>;

}  // namespace fogrelay::playback
