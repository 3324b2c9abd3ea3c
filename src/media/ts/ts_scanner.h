// Passes transport stream packets through unchanged, and marks random access points and
// discontinuities.
#pragma once

#include <functional>

#include "media/ts/video_headers.h"
#include "origin/origin.h"

namespace fogrelay {

// The start of each video frame is retained until its first slice header arrives, which shows
// whether it is a keyframe. No decoder could use those bytes earlier, so this adds no delay.
class TsScanner {
 public:
  explicit TsScanner(std::function<void(const InputData&)> handle_input)
      : handle_input_(std::move(handle_input)) {}

  // The size of `packets` is a multiple of ts_packet_size.
  void scan_packets(ByteView packets);
  // Input was lost before the next packet.
  void mark_discontinuity();
  // Delivers the retained packets.
  void flush_packets();
  // Says why the input has no random access point at present.
  [[nodiscard]] std::string_view explain_missing_random_access() const;
  [[nodiscard]] const ProgramTracker& get_tracker() const { return tracker_; }

 private:
  // The start of a PES packet of the primary stream. Its first TS packet is first in `packets_`.
  struct UnitStart {
    ElementaryStream stream;
    std::uint8_t continuity_counter;
    bool has_random_access_indicator;
    Bytes table_packets;
    Bytes bytes;
  };

  void scan_packet(ByteView bytes);
  [[nodiscard]] bool is_packet_lost_before(const TsPacket& packet);
  void classify_unit(bool is_complete);
  [[nodiscard]] bool classify_video_unit(UnitStart& unit, const PesHeader& header,
                                         bool is_complete);
  void check_timestamp(std::int64_t dts);
  void mark_random_access(Bytes preamble);

  std::function<void(const InputData&)> handle_input_;
  ProgramTracker tracker_;
  ParameterSetStore parameter_sets_;
  std::optional<UnitStart> unit_;
  std::optional<std::uint8_t> last_continuity_counter_;
  std::optional<std::int64_t> last_dts_;
  std::optional<std::int64_t> last_random_access_dts_;
  bool has_delivered_ = false;

  // The next InputData.
  Bytes packets_;
  Bytes preamble_;
  bool is_random_access_ = false;
  bool is_discontinuity_ = false;
};

}  // namespace fogrelay
