#pragma once

#include "roles/origin/input_slice.h"

namespace fogrelay::origin {

// Receives the input of a TrackInput, in order.
class InputListener {
 public:
  virtual ~InputListener() = default;
  virtual void handle_live_input(TimePoint arrival_time, const InputData& input) = 0;
  virtual void handle_late_input(const InputSlice& input) = 0;  // It is too late to send.
  // Precedes the input of a term. `is_contiguous`: that input continues the last chunk.
  virtual void handle_continuation(bool is_contiguous) = 0;
};

}  // namespace fogrelay::origin
