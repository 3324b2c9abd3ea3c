#include "media/containers/ts/program_tables.h"

#include <boost/crc.hpp>
#include <utility>

#include "media/containers/ts/opus_header.h"

namespace fogrelay::containers {
namespace {

constexpr std::uint8_t description_audio_type = 3;
constexpr std::uint8_t pat_table_id = 0x00;
constexpr std::uint8_t pmt_table_id = 0x02;
constexpr std::uint8_t stuffing_table_id = 0xff;
constexpr std::size_t length_end_offset = 3;  // section_length counts the bytes from here.
constexpr std::size_t section_header_size = 8;
constexpr std::size_t crc_size = 4;
constexpr std::size_t max_table_section_size = 1024;

std::uint16_t read_pid(const std::uint8_t* source) {
  return read_big_endian<std::uint16_t>(source) & 0x1fff;
}

std::size_t read_length(const std::uint8_t* source) {
  return read_big_endian<std::uint16_t>(source) & 0x0fff;
}

std::uint32_t compute_crc(ByteView bytes) {
  return boost::crc<32, 0x04c11db7, 0xffffffff, 0, false, false>(bytes.data(), bytes.size());
}

std::optional<ByteView> get_section_body(ByteView section, std::uint8_t table_id) {
  if (section.size() < section_header_size + crc_size || section.size() > max_table_section_size ||
      section[0] != table_id || (section[5] & 1) == 0) {  // current_next_indicator
    return std::nullopt;
  }
  return section.subspan(section_header_size, section.size() - section_header_size - crc_size);
}

std::string read_language(ByteView descriptors) {
  // The ISO 639, teletext and subtitling descriptors each start with a language code.
  for (const std::uint8_t tag : {0x0a, 0x56, 0x59}) {
    const ByteView body = find_descriptor(descriptors, tag).value_or(ByteView{});
    std::string code(to_string_view(body).substr(0, 3));
    std::ranges::for_each(code, [](char& letter) { letter |= 0x20; });  // To lower case.
    if (code.size() == 3 &&
        std::ranges::all_of(code, [](char letter) { return letter >= 'a' && letter <= 'z'; })) {
      return code;
    }
  }
  return {};
}

// By the ISO 639 descriptor, or by the supplementary audio descriptor of ETSI EN 300 468.
bool is_audio_description(ByteView descriptors) {
  const ByteView language = find_descriptor(descriptors, 0x0a).value_or(ByteView{});
  const ByteView supplement = find_descriptor(descriptors, 0x7f, "\x06").value_or(ByteView{});
  if (supplement.size() >= 2)
    return ((supplement[1] >> 2) & 0x1f) == 1;  // editorial_classification
  return language.size() >= 4 && language[3] == description_audio_type;
}

void configure_opus_stream(ElementaryStream& stream, ByteView descriptors) {
  if (auto header = create_opus_header(descriptors)) {
    stream.decoder_config = std::move(*header);
  } else {
    stream.codec = Codec::other_audio;
    stream.format_name = "Opus audio with an unknown channel mapping";
  }
}

Bytes start_section(std::uint8_t table_id, std::uint16_t table_id_extension, std::uint8_t version) {
  Bytes section(section_header_size);
  section[0] = table_id;
  write_big_endian(&section[3], table_id_extension);
  section[5] = 0xc1 | (version << 1);
  return section;
}

// Sets the length, and appends the CRC.
Bytes finish_section(Bytes section) {
  write_big_endian<std::uint16_t>(&section[1],
                                  0xb000 | (section.size() + crc_size - length_end_offset));
  append_bytes(section, to_big_endian(compute_crc(section)));
  return section;
}

}  // namespace

ElementaryStream create_elementary_stream(std::uint16_t pid, const StreamFormat& format,
                                          std::string language) {
  return {.pid = pid,
          .codec = format.codec,
          .language = std::move(language),
          .kind = format.kind,
          .format_name = format.name,
          .sequence_header = format.sequence_header};
}

std::vector<Bytes> SectionAssembler::add_packet(const TsPacket& packet) {
  std::vector<Bytes> sections;
  if (packet.payload.empty()) {
    return sections;
  }
  // With a unit start, the pointer field separates the end of one section from the next section.
  const ByteView payload = packet.payload.subspan(packet.is_unit_start ? 1 : 0);
  const std::size_t tail_size = packet.is_unit_start
                                    ? std::min<std::size_t>(packet.payload[0], payload.size())
                                    : payload.size();
  if (!buffer_.empty()) {
    append_bytes(buffer_, payload.first(tail_size));
    take_sections(sections);
  }
  if (packet.is_unit_start) {
    buffer_.clear();
    append_bytes(buffer_, payload.subspan(tail_size));
    take_sections(sections);
  }
  return sections;
}

void SectionAssembler::take_sections(std::vector<Bytes>& sections) {
  while (buffer_.size() >= length_end_offset) {
    if (buffer_[0] == stuffing_table_id) {
      buffer_.clear();
      return;
    }
    const std::size_t size = length_end_offset + read_length(&buffer_[1]);
    if (buffer_.size() < size) {
      return;
    }
    const ByteView section = ByteView(buffer_).first(size);
    if (compute_crc(section) == 0) {
      sections.emplace_back(section.begin(), section.end());
    }
    erase_prefix(buffer_, size);
  }
}

std::optional<PatSection> parse_pat_section(ByteView section) {
  const auto body = get_section_body(section, pat_table_id);
  if (!body) {
    return std::nullopt;
  }
  PatSection pat{.transport_stream_id = read_big_endian<std::uint16_t>(&section[3]),
                 .version = static_cast<std::uint8_t>((section[5] >> 1) & 0x1f),
                 .section_number = section[6],
                 .last_section_number = section[7]};
  for (ByteView entry = *body; entry.size() >= 4; entry = entry.subspan(4)) {
    if (const auto number = read_big_endian<std::uint16_t>(entry.data()); number != 0) {
      pat.entries.push_back({.program_number = number, .pmt_pid = read_pid(&entry[2])});
    }
  }
  return pat;
}

std::optional<PmtSection> parse_pmt_section(ByteView section) {
  ByteView body = get_section_body(section, pmt_table_id).value_or(ByteView{});
  if (body.size() < 4) {
    return std::nullopt;
  }
  // Removes an entry whose `header_size` bytes end with the length of its descriptors.
  const auto take_descriptors = [&body](std::size_t header_size) {
    const ByteView descriptors = body.subspan(
        header_size, std::min(read_length(&body[header_size - 2]), body.size() - header_size));
    body = body.subspan(header_size + descriptors.size());
    return descriptors;
  };
  PmtSection pmt{.program_number = read_big_endian<std::uint16_t>(&section[3]),
                 .pcr_pid = read_pid(body.data())};
  const ByteView program_descriptors = take_descriptors(4);
  while (body.size() >= 5) {
    const std::uint8_t stream_type = body[0];
    const std::uint16_t pid = read_pid(&body[1]);
    const ByteView descriptors = take_descriptors(5);
    const StreamFormat format =
        identify_stream_format(stream_type, descriptors, program_descriptors);
    pmt.streams.push_back(create_elementary_stream(pid, format, read_language(descriptors)));
    pmt.streams.back().is_description = is_audio_description(descriptors);
    if (format.codec == Codec::opus) configure_opus_stream(pmt.streams.back(), descriptors);
  }
  return pmt;
}

Bytes serialize_pat_section(const PatSection& pat) {
  Bytes section = start_section(pat_table_id, pat.transport_stream_id, pat.version);
  section[6] = pat.section_number;
  section[7] = pat.last_section_number;
  for (const PatEntry& entry : pat.entries) {
    append_bytes(section, to_big_endian(entry.program_number));
    append_bytes(section, to_big_endian<std::uint16_t>(0xe000 | entry.pmt_pid));
  }
  return finish_section(std::move(section));
}

Bytes serialize_pmt_section(const PmtSection& pmt) {
  Bytes section = start_section(pmt_table_id, pmt.program_number, /*version=*/0);
  const auto append_pid_and_descriptor_length = [&section](std::uint16_t pid) {
    append_bytes(section, to_big_endian<std::uint16_t>(0xe000 | pid));
    append_bytes(section, to_big_endian<std::uint16_t>(0xf000));
  };
  append_pid_and_descriptor_length(pmt.pcr_pid);
  for (const ElementaryStream& stream : pmt.streams) {
    section.push_back(get_stream_type(stream.format_name));
    append_pid_and_descriptor_length(stream.pid);
  }
  return finish_section(std::move(section));
}

Bytes add_aac_stream(ByteView section, std::uint16_t pid, std::string_view language,
                     bool is_description) {
  Bytes descriptors;
  if (!language.empty() || is_description) {
    descriptors = {0x0a, 4,
                   'u',  'n',
                   'd',  is_description ? description_audio_type : std::uint8_t{0}};  // ISO 639.
    copy_bytes(to_byte_view(language.substr(0, 3)), &descriptors[2]);
  }
  Bytes result(section.begin(), section.end() - crc_size);
  result.push_back(get_stream_type("AAC audio"));
  append_bytes(result, to_big_endian<std::uint16_t>(0xe000 | pid));
  append_bytes(result, to_big_endian(static_cast<std::uint16_t>(0xf000 | descriptors.size())));
  append_bytes(result, descriptors);
  if (result.size() + crc_size > max_table_section_size) return {section.begin(), section.end()};
  return finish_section(std::move(result));
}

Bytes rewrite_pmt_section(ByteView section, ByteView previous_section,
                          const std::map<std::uint16_t, std::uint16_t>& new_pids,
                          std::span<const std::uint16_t> pid_order) {
  ByteView unread = *get_section_body(section, pmt_table_id);
  // Removes an entry whose `header_size` bytes end with the length of its descriptors.
  const auto take_entry = [&](std::size_t header_size, std::size_t pid_offset) {
    if (unread.size() < header_size) return Bytes{};
    const std::size_t size =
        std::min(header_size + read_length(&unread[header_size - 2]), unread.size());
    Bytes entry;
    append_bytes(entry, std::exchange(unread, unread.subspan(size)).first(size));
    write_pid(&entry[pid_offset], new_pids.at(read_pid(&entry[pid_offset])));
    return entry;
  };
  Bytes body = take_entry(4, 0);
  std::vector<Bytes> entries;
  for (Bytes entry = take_entry(5, 1); !entry.empty(); entry = take_entry(5, 1))
    entries.push_back(entry);
  std::ranges::stable_sort(entries, {}, [pid_order](const Bytes& entry) {
    return std::ranges::find(pid_order, read_pid(&entry[1]));
  });
  for (const Bytes& entry : entries) append_bytes(body, entry);
  const bool is_changed =
      !std::ranges::equal(body, *get_section_body(previous_section, pmt_table_id));
  Bytes result = start_section(pmt_table_id, read_big_endian<std::uint16_t>(&previous_section[3]),
                               ((previous_section[5] >> 1) + (is_changed ? 1 : 0)) & 0x1f);
  append_bytes(result, body);
  return finish_section(std::move(result));
}

}  // namespace fogrelay::containers
