// Follows the PAT and the PMT of a transport stream's first program.
#pragma once

#include <string>

#include "media/ts/ts_packet.h"

namespace fogrelay {

enum class Codec : std::uint8_t { h264, hevc, other_video, aac, other_audio };

struct ElementaryStream {
  std::uint16_t pid = 0;
  Codec codec = Codec::h264;
  bool operator==(const ElementaryStream&) const = default;
};

// A program's first video stream, and its first AAC stream or else its first audio stream.
struct Program {
  std::optional<ElementaryStream> video;
  std::optional<ElementaryStream> audio;
  std::uint16_t pcr_pid = null_pid;

  // The stream that determines the random access points.
  [[nodiscard]] const std::optional<ElementaryStream>& get_primary_stream() const {
    return video ? video : audio;
  }
  bool operator==(const Program&) const = default;
};

class ProgramTracker {
 public:
  // Returns true if the packet changed the program. Compares contents and not version numbers,
  // because a restarted encoder reuses them.
  bool handle_packet(const TsPacket& packet);
  [[nodiscard]] const Program& get_program() const { return program_; }
  // The latest PAT and PMT, with continuity counters that the next packets continue.
  [[nodiscard]] Bytes get_table_packets() const;
  // Says what HLS and browsers cannot play of the program, or returns an empty text.
  [[nodiscard]] std::string describe_limits() const;

 private:
  struct Table {
    std::uint16_t pid = null_pid;
    std::uint8_t continuity_counter = 0;
    Bytes partial_section;
    Bytes section;
  };
  using SectionParser = bool (ProgramTracker::*)(ByteView section);

  void assemble_sections(Table& table, const TsPacket& packet, SectionParser parse_section);
  void consume_sections(Table& table, SectionParser parse_section);
  bool parse_pat(ByteView section);
  bool parse_pmt(ByteView section);

  Table pat_{.pid = 0};
  Table pmt_;
  std::uint16_t program_number_ = 0;
  bool has_further_programs_ = false;
  Program program_;
};

}  // namespace fogrelay
