// The boundary between a server's controls and its disk.
#pragma once

#include "control/control_state.h"

namespace fogrelay::inline control {

struct StoredControls {
  ControlState state;
  // True from an origin's first start until it has received the cluster's controls.
  bool is_new_origin = false;
  std::string snapshot = "[]";  // From format_snapshot.
};

// Both methods block. The replica reads once, in its constructor, and writes in a background task.
class ControlStorage {
 public:
  virtual ~ControlStorage() = default;
  [[nodiscard]] virtual StoredControls read_controls() = 0;
  // Replaces the stored controls atomically and durably. Throws std::system_error.
  virtual void write_controls(const StoredControls& controls) = 0;
};

// For a server without a state directory, and for a simulated one.
class MemoryControlStorage final : public ControlStorage {
 public:
  [[nodiscard]] StoredControls read_controls() override { return controls_; }
  void write_controls(const StoredControls& controls) override { controls_ = controls; }

 private:
  StoredControls controls_;
};

}  // namespace fogrelay::inline control
