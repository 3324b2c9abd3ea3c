// What a player knows of the room on its own line.
#pragma once

#include "base/units.h"

namespace fogrelay::inline base {

// Wire rates. Both are zero unless the player has found that its line lacks ample room.
struct DownlinkUse {
  Bitrate line_rate;
  Bitrate stream_rate;  // Of the present rendition.
};

}  // namespace fogrelay::inline base
