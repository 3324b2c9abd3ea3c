// The program of a multiplex that the origin relays. Edges keep it for an origin that loses its
// disk. See OriginPoll.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"

namespace fogrelay::edge {

struct ProgramChoice {
  std::vector<std::uint16_t> program_numbers;
  std::string stream_name;
  Bitrate mean_rate;

  bool operator==(const ProgramChoice&) const = default;
};

using ProgramChoices = std::map<TrackId, ProgramChoice>;
using ProgramChoiceHandler = std::function<void(const ProgramChoices& choices)>;

}  // namespace fogrelay::edge
