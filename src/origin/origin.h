// The origin role: cuts the input into signed chunks, stores them, and publishes them to edges.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/node.h"
#include "protocol/cluster.h"

namespace fogrelay {

// A run of encoder output. The views are valid only during Origin::handle_input.
struct InputData {
  ByteView bytes;                 // A multiple of OriginConfig::payload_alignment.
  bool is_random_access = false;  // A decoder can start at the first byte.
  ByteView preamble;              // Tables and codec headers for a decoder that starts there.
  bool is_discontinuity = false;  // Input was lost before this run, or the encoder restarted.
};

struct OriginConfig : ServerConfig {
  Key256 signing_seed{};
  std::vector<Address> origins;  // One or three, this origin included.
  std::size_t origin_index = 0;
  Bitrate declared_mean_rate;  // Payload rates.
  Bitrate declared_peak_rate;
  std::size_t payload_alignment = 1;  // 188 for MPEG-TS: chunks end on packet boundaries.
};

class Origin : public Node {
 public:
  virtual void handle_input(TimePoint now, const InputData& input) = 0;
  virtual void set_declared_rates(Bitrate mean_rate, Bitrate peak_rate) = 0;
  // True while this origin publishes its input.
  [[nodiscard]] virtual bool is_active() const = 0;
};

}  // namespace fogrelay
