// Measures what packing saves, and decides how much of that edges may count on.
#pragma once

#include <deque>

#include "roles/origin/chunker.h"
#include "roles/origin/origin.h"

namespace fogrelay::origin {

// True if chunks of an input with this OriginConfig::payload_alignment are packed.
[[nodiscard]] inline bool uses_packing(const Settings& settings, std::size_t payload_alignment) {
  return settings.pack_chunks && payload_alignment == packable_packet_size;
}

// Edges count on the saving of the packet headers. For a stream that yields less, such as one with
// arbitrary continuity counters or long preambles, they count on the least that it yielded in the
// last minute.
class PackingMonitor {
 public:
  explicit PackingMonitor(const OriginConfig& config);  // `config` must outlive *this.

  // `content` is the sealed form of `draft`. `mean_rate` is the declared rate of the unpacked
  // stream, which excludes preambles.
  void add_chunk(const ChunkDraft& draft, const ChunkContent& content, Bitrate mean_rate);
  [[nodiscard]] Bitrate get_packed_rate(Bitrate unpacked_rate) const;
  // The packed size over the unpacked size, plus the preambles' rate over the declared rate, in the
  // last complete window.
  [[nodiscard]] double get_measured_ratio() const;
  // True while the packed payloads yield clearly less than their packet headers.
  [[nodiscard]] bool has_shortfall() const;

 private:
  struct Window {
    Duration duration{};
    std::size_t payload_size = 0;
    std::size_t sealed_payload_size = 0;
    std::size_t sealed_preamble_size = 0;
    double excess_size = 0;  // Of the packed payloads, over their size at expected_ratio_.
  };
  struct WindowRatios {
    double total;
    double excess;
  };

  [[nodiscard]] double get_max_ratio(double WindowRatios::*ratio) const;

  const OriginConfig& config_;
  double expected_ratio_;
  double declared_ratio_;
  Window window_;
  std::deque<WindowRatios> window_ratios_;  // The newest last.
};

}  // namespace fogrelay::origin
