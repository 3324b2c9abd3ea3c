// The sections of the program association table (PAT) and the program map table (PMT).
#pragma once

#include <map>
#include <string>

#include "media/containers/ts/stream_format.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {

inline constexpr std::uint16_t pat_pid = 0;

// Reassembles the sections of one PID.
class SectionAssembler {
 public:
  // Returns the sections that `packet` completes, except those with a wrong CRC.
  [[nodiscard]] std::vector<Bytes> add_packet(const TsPacket& packet);

 private:
  void take_sections(std::vector<Bytes>& sections);

  Bytes buffer_;
};

struct PatEntry {
  std::uint16_t program_number = 0;
  std::uint16_t pmt_pid = null_pid;
  bool operator==(const PatEntry&) const = default;
};

struct PatSection {
  std::uint16_t transport_stream_id = 0;
  std::uint8_t version = 0;
  std::uint8_t section_number = 0;
  std::uint8_t last_section_number = 0;
  std::vector<PatEntry> entries;  // Without the entry of the network information table.
};

// An entry of the PMT, with the members of its StreamFormat.
struct ElementaryStream {
  std::uint16_t pid = 0;
  Codec codec = Codec::h264;
  std::string language;  // Three lower-case letters (ISO 639-2), or empty.
  StreamKind kind = StreamKind::video;
  std::string_view format_name;
  std::string_view sequence_header;
  Bytes decoder_config;         // What the frames do not say about themselves. Only Opus has any.
  bool is_description = false;  // Audio that describes the picture.
  bool operator==(const ElementaryStream&) const = default;
};

[[nodiscard]] ElementaryStream create_elementary_stream(std::uint16_t pid,
                                                        const StreamFormat& format,
                                                        std::string language = {});

struct PmtSection {
  std::uint16_t program_number = 0;
  std::uint16_t pcr_pid = null_pid;
  std::vector<ElementaryStream> streams;
};

// Each returns nullopt if `section` belongs to another table, or is not yet applicable.
[[nodiscard]] std::optional<PatSection> parse_pat_section(ByteView section);
[[nodiscard]] std::optional<PmtSection> parse_pmt_section(ByteView section);

[[nodiscard]] Bytes serialize_pat_section(const PatSection& pat);
// Writes no descriptors.
[[nodiscard]] Bytes serialize_pmt_section(const PmtSection& pmt);
// Returns the valid PMT section `section` with a further entry, if that fits. `language` can be
// empty.
[[nodiscard]] Bytes add_aac_stream(ByteView section, std::uint16_t pid, std::string_view language,
                                   bool is_description);
// Returns `section` with its PIDs replaced, as the successor of `previous_section`: with that
// program number, and the next version if anything differs. Both must be valid PMT sections, and
// `new_pids` must have each PID of the first. The streams follow `pid_order`, and those whose
// new PID it lacks are last.
[[nodiscard]] Bytes rewrite_pmt_section(ByteView section, ByteView previous_section,
                                        const std::map<std::uint16_t, std::uint16_t>& new_pids,
                                        std::span<const std::uint16_t> pid_order);

}  // namespace fogrelay::containers
