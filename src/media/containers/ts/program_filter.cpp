#include "media/containers/ts/program_filter.h"

#include <fmt/format.h>

#include <functional>
#include <utility>

#include "media/containers/ts/keyframe_finder.h"

namespace fogrelay::containers {
namespace {

// The time after which a program counts as absent. ETSI TR 101 290 requires a PMT every 0.5 s and a
// PTS every 0.7 s.
constexpr std::int64_t presence_timeout = ticks_per_second * 7 / 10;
// Replaces it for a PMT while a stream arrives that no PMT lists, so that one may be lost.
constexpr std::int64_t lost_pmt_timeout = ticks_per_second * 12 / 10;
// The time after which a missing PAT or PMT is inferred.
constexpr std::int64_t table_timeout = ticks_per_second;
// A real PAT is unlikely to list this number, so its arrival starts a new selection.
constexpr PatEntry inferred_entry{.program_number = 0xffff, .pmt_pid = null_pid - 1};
// Beyond these, the retained packets are discarded and the probe starts again.
constexpr std::int64_t max_probe_duration = 2 * ticks_per_second;
constexpr std::size_t max_probe_size = 24 << 20;
constexpr std::size_t max_program_count = 256;  // Further entries of the PAT are ignored.

// Returns a packet without payload that has the PID and the PCR of `bytes`.
Bytes extract_pcr_packet(ByteView bytes) {
  constexpr std::size_t pcr_end_offset = 12;
  Bytes packet(bytes.begin(), bytes.begin() + pcr_end_offset);
  packet.resize(ts_packet_size, 0xff);
  packet[1] &= 0x1f;
  packet[3] = 0x20;  // The continuity counter does not advance without a payload.
  packet[4] = ts_packet_size - 5;
  packet[5] &= 0x90;  // discontinuity_indicator and PCR_flag.
  return packet;
}

template <typename Predicate>
std::optional<TsPacket> find_packet(ByteView packets, Predicate predicate) {
  for (; !packets.empty(); packets = packets.subspan(ts_packet_size)) {
    if (const TsPacket packet = parse_ts_packet(packets); predicate(packet)) {
      return packet;
    }
  }
  return std::nullopt;
}

bool has_keyframe(ByteView packets, const ElementaryStream& stream) {
  if (stream.kind != StreamKind::video) {
    return false;
  }
  KeyframeFinder finder;
  finder.set_stream(stream);
  const auto completes_keyframe = [&](const TsPacket& packet) {
    if (packet.pid != stream.pid) {
      return false;
    }
    const auto header = packet.is_unit_start ? parse_pes_header(packet.payload) : std::nullopt;
    finder.add_bytes(
        packet.payload.subspan(std::min(header ? header->header_size : 0, packet.payload.size())));
    KeyframeFinder::Event event = finder.poll_event();
    while (event != KeyframeFinder::Event::none && event != KeyframeFinder::Event::keyframe) {
      event = finder.poll_event();
    }
    return event == KeyframeFinder::Event::keyframe;
  };
  return find_packet(packets, completes_keyframe).has_value();
}

}  // namespace

Bytes ProgramFilter::filter_packets(ByteView packets) {
  for_each_packet(packets, [this](ByteView bytes) {
    const TsPacket packet = parse_ts_packet(bytes);
    read_tables(packet);
    if (selected_number_) {
      write_packet(packet, bytes);
    } else {
      probe_packet(packet, bytes);
    }
  });
  return std::exchange(output_, {});
}

bool ProgramFilter::set_preferred_numbers(const std::vector<std::uint16_t>& numbers,
                                          std::optional<std::uint16_t> default_number) {
  preferred_numbers_ = numbers;
  std::optional<std::uint16_t> number = find_preferred_number();
  const bool has_new_default = std::exchange(default_number_, default_number) != default_number;
  if (!number && has_new_default && find_entry(default_number) != nullptr) number = default_number;
  if (requested_number_ || !selected_number_ || !number || selected_number_ == number) return false;
  selected_number_.reset();
  return true;
}

std::vector<std::uint16_t> ProgramFilter::get_listed_numbers() const {
  std::vector<std::uint16_t> numbers(entries_.size());
  std::ranges::transform(entries_, numbers.begin(), &PatEntry::program_number);
  return numbers;
}

std::string ProgramFilter::explain_missing_program() const {
  if (entries_.empty()) {
    return "it has no PAT that lists a program";
  }
  const std::string numbers = fmt::to_string(fmt::join(get_listed_numbers(), ", "));
  if (const auto number = find_preferred_number(); number && !requested_number_) {
    return fmt::format(
        "program {}, which was chosen earlier, has no PMT; input_program selects another of {}",
        *number, numbers);
  }
  if (!requested_number_) {
    return fmt::format("its PAT lists the programs {}, and each is absent or scrambled", numbers);
  }
  return fmt::format("input_program is {}, and {}", *requested_number_,
                     find_entry(requested_number_) == nullptr ? "its PAT lists only " + numbers
                                                              : "that program has no PMT");
}

void ProgramFilter::read_tables(const TsPacket& packet) {
  const auto assembler = assemblers_.find(packet.pid);
  if (assembler == assemblers_.end()) {
    return;
  }
  for (Bytes& section : assembler->second.add_packet(packet)) {
    if (auto pat = parse_pat_section(section); pat && packet.pid == pat_pid) {
      handle_pat_section(std::move(*pat));
    } else if (auto pmt = parse_pmt_section(section)) {
      const PatEntry* entry = find_entry(pmt->program_number);
      if (entry == nullptr || entry->pmt_pid != packet.pid) {
        continue;
      }
      program_maps_[entry->program_number] = {std::move(*pmt), std::move(section)};
      if (entry->program_number == selected_number_) {
        write_pmt();
      }
    }
  }
}

void ProgramFilter::handle_pat_section(PatSection section) {
  const std::size_t section_count = section.last_section_number + 1;
  std::erase_if(pat_sections_, [&](const auto& stored) {
    return stored.second.version != section.version || stored.first >= section_count;
  });
  const std::uint8_t section_number = section.section_number;
  pat_sections_[section_number] = std::move(section);
  std::vector<PatEntry> entries;
  for (const auto& [number, stored_section] : pat_sections_) {
    const std::size_t count =
        std::min(stored_section.entries.size(), max_program_count - entries.size());
    std::copy_n(stored_section.entries.begin(), count, std::back_inserter(entries));
  }
  if (pat_sections_.size() < section_count || entries.empty()) {
    return;
  }
  if (entries != entries_) probe_.duration_to_pat = probe_.duration;
  entries_ = std::move(entries);
  // Keeps only the state of the listed programs.
  auto previous_assemblers = std::exchange(assemblers_, {});
  auto previous_maps = std::exchange(program_maps_, {});
  assemblers_.insert(previous_assemblers.extract(pat_pid));
  for (const PatEntry& entry : entries_) {
    assemblers_.try_emplace(entry.pmt_pid, std::move(previous_assemblers[entry.pmt_pid]));
    program_maps_.insert(previous_maps.extract(entry.program_number));
  }
  if (find_entry(selected_number_) == nullptr) {
    selected_number_.reset();
  } else {
    write_pat();
  }
}

void ProgramFilter::probe_packet(const TsPacket& packet, ByteView bytes) {
  if (probe_.duration > max_probe_duration || probe_.packets.size() >= max_probe_size) {
    probe_ = {};
  }
  append_bytes(probe_.packets, bytes);
  if (const auto dts = read_dts(packet)) {
    const std::int64_t first_dts = probe_.first_dts_by_pid.emplace(packet.pid, *dts).first->second;
    probe_.duration = std::max(probe_.duration, std::abs(subtract_timestamps(*dts, first_dts)));
  }
  probe_.detector.add_packet(packet);
  if (probe_.duration >= table_timeout && program_maps_.empty() && !is_multiplex()) {
    infer_tables();
  }
  selected_number_ = select_program();
  if (!selected_number_) {
    return;
  }
  if (is_multiplex()) {
    write_pat();
    write_pmt();
  } else {
    insert_late_tables(probe_.packets);
  }
  for_each_packet(std::exchange(probe_, {}).packets, [this](ByteView retained_bytes) {
    write_packet(parse_ts_packet(retained_bytes), retained_bytes);
  });
}

void ProgramFilter::infer_tables() {
  const PatEntry entry = entries_.empty() ? inferred_entry : entries_.front();
  const auto pmt = probe_.detector.infer_pmt(entry.program_number);
  if (!pmt || requested_number_.value_or(entry.program_number) != entry.program_number) {
    return;
  }
  if (entries_.empty()) {
    handle_pat_section({.entries = {entry}});
  }
  program_maps_[entry.program_number] = {*pmt, serialize_pmt_section(*pmt)};
}

std::optional<std::uint16_t> ProgramFilter::select_program() const {
  if (const auto number = requested_number_ ? requested_number_ : find_preferred_number()) {
    return program_maps_.contains(*number) ? number : std::nullopt;
  }
  if (!is_multiplex()) {
    return program_maps_.empty() ? std::nullopt : std::optional(entries_.front().program_number);
  }
  std::optional<std::uint16_t> audio_program_number;
  std::vector<PatEntry> entries = entries_;
  std::ranges::stable_partition(
      entries, [this](const PatEntry& entry) { return entry.program_number == default_number_; });
  for (const PatEntry& entry : entries) {
    const auto map = program_maps_.find(entry.program_number);
    if (map == program_maps_.end()) {
      const std::int64_t wait = probe_.duration - probe_.duration_to_pat;
      if (wait < presence_timeout || (wait < lost_pmt_timeout && has_unlisted_stream())) {
        return std::nullopt;
      }
      continue;
    }
    const Program program = select_main_streams(map->second.pmt);
    const auto& stream = program.get_primary_stream();
    if (!stream || !probe_.first_dts_by_pid.contains(stream->pid)) {
      if (probe_.duration < presence_timeout) {
        return std::nullopt;
      }
    } else if (program.video) {
      return entry.program_number;
    } else if (!audio_program_number) {
      audio_program_number = entry.program_number;
    }
  }
  return audio_program_number;
}

std::optional<std::uint16_t> ProgramFilter::find_preferred_number() const {
  for (const std::uint16_t number : preferred_numbers_) {
    if (find_entry(number) != nullptr) return number;
  }
  return std::nullopt;
}

bool ProgramFilter::has_unlisted_stream() const {
  return std::ranges::any_of(probe_.first_dts_by_pid, [this](const auto& stream) {
    return std::ranges::none_of(program_maps_, [&](const auto& map) {
      return std::ranges::count(map.second.pmt.streams, stream.first, &ElementaryStream::pid) > 0;
    });
  });
}

const PatEntry* ProgramFilter::find_entry(std::optional<std::uint16_t> program_number) const {
  const auto entry = std::ranges::find(entries_, program_number, &PatEntry::program_number);
  return entry == entries_.end() ? nullptr : &*entry;
}

Bytes ProgramFilter::serialize_pat() const {
  const PatSection& original = pat_sections_.begin()->second;
  return serialize_pat_section({.transport_stream_id = original.transport_stream_id,
                                .version = original.version,
                                .entries = {*find_entry(selected_number_)}});
}

// Later stages cannot read a PES packet that precedes the tables. Unless that costs a keyframe or
// the tables are overdue, the stream stays unchanged.
void ProgramFilter::insert_late_tables(ByteView retained_packets) {
  const PatEntry& entry = entries_.front();
  const ProgramMap& map = program_maps_.at(entry.program_number);
  if (probe_.duration < table_timeout &&
      std::ranges::none_of(map.pmt.streams, std::bind_front(has_keyframe, retained_packets))) {
    return;
  }
  const auto insert_section = [&](std::uint16_t pid, ByteView section) {
    const auto next_packet =
        find_packet(retained_packets, [pid](const TsPacket& packet) { return packet.pid == pid; });
    append_section_packets(output_, pid, next_packet.value_or(TsPacket{}).continuity_counter - 1,
                           section);
  };
  insert_section(pat_pid, serialize_pat());
  insert_section(entry.pmt_pid, map.section);
}

void ProgramFilter::write_pat() { write_section(pat_pid, serialize_pat()); }

void ProgramFilter::write_pmt() {
  if (const auto map = program_maps_.find(*selected_number_); map != program_maps_.end()) {
    write_section(find_entry(selected_number_)->pmt_pid, map->second.section);
  }
}

// Has no effect on a stream with one program, whose own table packets pass.
void ProgramFilter::write_section(std::uint16_t pid, ByteView section) {
  if (is_multiplex()) {
    std::uint8_t& counter = table_continuity_counters_[pid];
    counter += count_section_packets(section);
    append_section_packets(output_, pid, counter, section);
  }
}

void ProgramFilter::write_packet(const TsPacket& packet, ByteView bytes) {
  if (!is_multiplex()) {
    if (assemblers_.contains(packet.pid)) {
      table_continuity_counters_[packet.pid] = packet.continuity_counter;
    }
    return append_bytes(output_, bytes);
  }
  const auto map = program_maps_.find(*selected_number_);
  if (map == program_maps_.end()) {
    return;
  }
  const PmtSection& pmt = map->second.pmt;
  if (std::ranges::count(pmt.streams, packet.pid, &ElementaryStream::pid) > 0) {
    append_bytes(output_, bytes);
  } else if (packet.pid == pmt.pcr_pid && packet.pcr) {  // The payload can be another program's.
    append_bytes(output_, extract_pcr_packet(bytes));
  }
}

}  // namespace fogrelay::containers
