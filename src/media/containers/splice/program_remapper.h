// Gives the program of each input the first input's program number, PIDs and order of streams.
#pragma once

#include "media/containers/ts/program_tracker.h"

namespace fogrelay::containers {

// Demuxers take another PID for another stream, and FFmpeg then ignores it. The first input is
// unchanged.
class ProgramRemapper {
 public:
  // The next packets are of another input, and start with its PAT and PMT.
  void start_input();
  // Appends any number of packets to `output`.
  void remap_packet(ByteView packet, Bytes& output);
  // For a random access point at the next packet.
  [[nodiscard]] Bytes remap_preamble(ByteView preamble) const;
  // The entries of the output's PMT.
  [[nodiscard]] const std::vector<ElementaryStream>& get_streams() const {
    return output_tracker_.get_streams();
  }

 private:
  void update_mapping();
  void assign_unused_pid(std::uint16_t input_pid);
  [[nodiscard]] bool is_output_pid(std::uint16_t pid) const;
  void append_stream_packet(ByteView packet, Bytes& output) const;
  void append_remapped_packets(ByteView packet, Bytes& output);

  std::optional<ProgramTracker> input_tracker_;  // Unset during the first input.
  ProgramTracker output_tracker_;
  // By PID: each stream that the output has had, so that one which returns gets its PID again.
  std::map<std::uint16_t, ElementaryStream> known_streams_;
  // Their PIDs in the order of appearance. Players select an audio track by its index in the PMT.
  std::vector<std::uint16_t> pid_order_;
  std::map<std::uint16_t, std::uint16_t> output_pids_;  // By input PID.
  Bytes input_pmt_;                                     // The source of these two.
  Bytes output_pmt_;
};

}  // namespace fogrelay::containers
