// Runs of input that an origin keeps. A minute of late input is queued without a copy of its bytes.
#pragma once

#include <memory>

#include "base/stream/input_data.h"
#include "base/units.h"

namespace fogrelay::origin {

struct TimedInput {
  TimePoint arrival_time;
  OwnedInputData data;
  Duration lag{};  // How long a stall has held it back, by its media time.
};

using SharedRun = std::shared_ptr<const TimedInput>;

[[nodiscard]] inline SharedRun share_input(TimePoint arrival_time, const InputData& input,
                                           Duration lag = {}) {
  return std::make_shared<const TimedInput>(TimedInput{arrival_time, OwnedInputData{input}, lag});
}

struct InputSlice {
  SharedRun run;
  ByteView bytes = run->data.bytes;  // A part of those of `run`.
};

}  // namespace fogrelay::origin
