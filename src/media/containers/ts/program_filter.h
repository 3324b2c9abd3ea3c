// Reduces a transport stream to one of its programs. See journal/program-selection.md.
#pragma once

#include <map>

#include "media/containers/ts/program_tracker.h"
#include "media/containers/ts/stream_detector.h"

namespace fogrelay::containers {

// A stream whose PAT lists only that program passes unchanged. Of a multiplex, the output has a PAT
// with one entry, the program's PMT, its PCRs, and the packets of its streams. Packets are retained
// until the program is known, and then follow its tables, which are inferred if they do not arrive.
// To extract several programs, pass the stream to several filters.
class ProgramFilter {
 public:
  // Without `program_number`, selects the first program whose video is present and not scrambled,
  // or else the first such audio program, and keeps it for as long as the PAT lists it.
  explicit ProgramFilter(std::optional<std::uint16_t> program_number = std::nullopt)
      : requested_number_(program_number) {}

  // The size of `packets` is a multiple of ts_packet_size.
  [[nodiscard]] Bytes filter_packets(ByteView packets);
  [[nodiscard]] std::optional<std::uint16_t> get_selected_number() const {
    return selected_number_;
  }
  // Without a number in the constructor, selects the first of `numbers` that the PAT lists, even if
  // it is absent. Otherwise it selects as if the PAT listed `default_number` first. Returns true if
  // that ends the selection of another program.
  bool set_preferred_numbers(const std::vector<std::uint16_t>& numbers,
                             std::optional<std::uint16_t> default_number);
  [[nodiscard]] bool is_multiplex() const { return entries_.size() > 1; }
  [[nodiscard]] std::vector<std::uint16_t> get_listed_numbers() const;  // In the order of the PAT.
  // Says why no program is selected.
  [[nodiscard]] std::string explain_missing_program() const;

 private:
  // What has arrived while no program is selected.
  struct Probe {
    Bytes packets;
    StreamDetector detector;
    std::map<std::uint16_t, std::int64_t> first_dts_by_pid;
    std::int64_t duration = 0;         // In ticks.
    std::int64_t duration_to_pat = 0;  // The part of `duration` in which no PMT could be read.
  };
  struct ProgramMap {
    PmtSection pmt;
    Bytes section;
  };

  void read_tables(const TsPacket& packet);
  void handle_pat_section(PatSection section);
  void probe_packet(const TsPacket& packet, ByteView bytes);
  void infer_tables();
  [[nodiscard]] std::optional<std::uint16_t> select_program() const;
  [[nodiscard]] const PatEntry* find_entry(std::optional<std::uint16_t> program_number) const;
  [[nodiscard]] bool has_unlisted_stream() const;
  [[nodiscard]] Bytes serialize_pat() const;
  void insert_late_tables(ByteView retained_packets);
  void write_pat();
  void write_pmt();
  [[nodiscard]] std::optional<std::uint16_t> find_preferred_number() const;
  void write_section(std::uint16_t pid, ByteView section);
  void write_packet(const TsPacket& packet, ByteView bytes);

  std::optional<std::uint16_t> requested_number_;
  std::vector<std::uint16_t> preferred_numbers_;
  std::optional<std::uint16_t> default_number_;
  std::optional<std::uint16_t> selected_number_;
  std::map<std::uint16_t, SectionAssembler> assemblers_{{pat_pid, {}}};  // By PID.
  std::map<std::uint8_t, PatSection> pat_sections_;                      // By section number.
  std::vector<PatEntry> entries_;                                        // Of the last whole PAT.
  std::map<std::uint16_t, ProgramMap> program_maps_;                     // By program number.
  std::map<std::uint16_t, std::uint8_t> table_continuity_counters_;      // Of the output, by PID.
  Probe probe_;
  Bytes output_;
};

}  // namespace fogrelay::containers
