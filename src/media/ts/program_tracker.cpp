#include "media/ts/program_tracker.h"

#include <boost/crc.hpp>

namespace fogrelay {
namespace {

constexpr std::size_t section_header_size = 8;
constexpr std::size_t crc_size = 4;
constexpr std::size_t max_section_size = 1024;

std::uint16_t read_pid(const std::uint8_t* source) {
  return read_big_endian<std::uint16_t>(source) & 0x1fff;
}

std::size_t read_length(const std::uint8_t* source) {
  return read_big_endian<std::uint16_t>(source) & 0x0fff;
}

bool is_valid_section(ByteView section) {
  if (section.size() < section_header_size + crc_size || section.size() > max_section_size) {
    return false;
  }
  const bool is_current = (section[5] & 1) != 0;
  const bool is_first_section = section[6] == 0;
  return is_current && is_first_section &&
         boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(section.data(), section.size()) ==
             0;
}

ByteView get_section_body(ByteView section) {
  return section.subspan(section_header_size, section.size() - section_header_size - crc_size);
}

// DVB declares AC-3 and E-AC-3 as private data with a descriptor.
bool has_ac3_descriptor(ByteView descriptors) {
  for (std::size_t offset = 0; offset + 2 <= descriptors.size();
       offset += 2 + descriptors[offset + 1]) {
    if (descriptors[offset] == 0x6a || descriptors[offset] == 0x7a) {
      return true;
    }
  }
  return false;
}

void add_stream(Program& program, std::uint8_t stream_type, std::uint16_t pid,
                ByteView descriptors) {
  const auto set_first = [pid](std::optional<ElementaryStream>& stream, Codec codec) {
    stream = stream.value_or(ElementaryStream{.pid = pid, .codec = codec});
  };
  switch (stream_type) {
    case 0x1b:
      return set_first(program.video, Codec::h264);
    case 0x24:
      return set_first(program.video, Codec::hevc);
    case 0x01:  // MPEG-1.
    case 0x02:  // MPEG-2.
    case 0x10:  // MPEG-4 part 2.
    case 0x33:  // VVC.
      return set_first(program.video, Codec::other_video);
    case 0x06:
      return has_ac3_descriptor(descriptors) ? set_first(program.audio, Codec::other_audio)
                                             : void();
    case 0x0f:
      if (program.audio && program.audio->codec != Codec::aac) {
        program.audio.reset();
      }
      return set_first(program.audio, Codec::aac);
    case 0x03:  // MPEG-1.
    case 0x04:  // MPEG-2.
    case 0x11:  // AAC in LATM.
    case 0x81:  // AC-3.
    case 0x87:  // E-AC-3.
      return set_first(program.audio, Codec::other_audio);
    default:
      return;
  }
}

}  // namespace

bool ProgramTracker::handle_packet(const TsPacket& packet) {
  if (packet.payload.empty() || packet.pid == null_pid) {
    return false;
  }
  if (packet.pid == pat_.pid) {
    assemble_sections(pat_, packet, &ProgramTracker::parse_pat);
  } else if (packet.pid == pmt_.pid) {
    const Program previous_program = program_;
    assemble_sections(pmt_, packet, &ProgramTracker::parse_pmt);
    return program_ != previous_program;
  }
  return false;
}

Bytes ProgramTracker::get_table_packets() const {
  Bytes packets;
  for (const Table* table : {&pat_, &pmt_}) {
    if (!table->section.empty()) {
      append_section_packets(packets, table->pid, table->continuity_counter, table->section);
    }
  }
  return packets;
}

std::string ProgramTracker::describe_limits() const {
  if (!program_.video) {
    if (!program_.audio) {
      return {};
    }
    return has_further_programs_ ? "only the first of the stream's programs is used, and HLS needs "
                                   "video, which it lacks"
                                 : "HLS needs video, and the stream has only audio";
  }
  if (program_.video->codec == Codec::other_video) {
    return "HLS and the page need H.264 or HEVC, and the stream has other video";
  }
  if (program_.audio && program_.audio->codec != Codec::aac) {
    return "the audio is not AAC in ADTS, so HLS omits it, and the page may have no sound";
  }
  return {};
}

void ProgramTracker::assemble_sections(Table& table, const TsPacket& packet,
                                       SectionParser parse_section) {
  table.continuity_counter = packet.continuity_counter;
  // With a unit start, the pointer field separates the end of one section from the next section.
  const ByteView payload = packet.payload.subspan(packet.is_unit_start ? 1 : 0);
  const std::size_t tail_size = packet.is_unit_start
                                    ? std::min<std::size_t>(packet.payload[0], payload.size())
                                    : payload.size();
  if (!table.partial_section.empty()) {
    append_bytes(table.partial_section, payload.first(tail_size));
    consume_sections(table, parse_section);
  }
  if (packet.is_unit_start) {
    table.partial_section.clear();
    append_bytes(table.partial_section, payload.subspan(tail_size));
    consume_sections(table, parse_section);
  }
}

void ProgramTracker::consume_sections(Table& table, SectionParser parse_section) {
  Bytes& buffer = table.partial_section;
  while (buffer.size() >= 3) {
    const std::size_t section_size = 3 + read_length(&buffer[1]);
    if (section_size > max_section_size) {  // Stuffing.
      buffer.clear();
      return;
    }
    if (buffer.size() < section_size) {
      return;
    }
    const ByteView section = ByteView(buffer).first(section_size);
    if (is_valid_section(section) && (this->*parse_section)(section)) {
      table.section.assign(section.begin(), section.end());
    }
    buffer.erase(buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(section_size));
  }
}

bool ProgramTracker::parse_pat(ByteView section) {
  if (section[0] != 0x00) {
    return false;
  }
  for (ByteView entry = get_section_body(section); entry.size() >= 4; entry = entry.subspan(4)) {
    const auto program_number = read_big_endian<std::uint16_t>(entry.data());
    if (program_number != 0) {  // 0 names the network information table.
      program_number_ = program_number;
      has_further_programs_ = entry.size() >= 8;
      if (pmt_.pid != read_pid(&entry[2])) {
        pmt_ = {.pid = read_pid(&entry[2])};
      }
      return true;
    }
  }
  return false;
}

bool ProgramTracker::parse_pmt(ByteView section) {
  const ByteView body = get_section_body(section);
  if (section[0] != 0x02 || read_big_endian<std::uint16_t>(&section[3]) != program_number_ ||
      body.size() < 4) {
    return false;
  }
  program_ = {.pcr_pid = read_pid(body.data())};
  for (std::size_t offset = 4 + read_length(&body[2]); offset + 5 <= body.size();
       offset += 5 + read_length(&body[offset + 3])) {
    const ByteView remaining = body.subspan(offset + 5);
    add_stream(program_, body[offset], read_pid(&body[offset + 1]),
               remaining.first(std::min(read_length(&body[offset + 3]), remaining.size())));
  }
  return true;
}

}  // namespace fogrelay
