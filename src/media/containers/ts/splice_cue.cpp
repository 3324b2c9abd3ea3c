#include "media/containers/ts/splice_cue.h"

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::containers {
namespace {

constexpr unsigned splice_table_id = 0xfc;
constexpr unsigned splice_null = 0x00;
constexpr unsigned splice_insert = 0x05;
constexpr unsigned time_signal = 0x06;
constexpr unsigned bandwidth_reservation = 0x07;
constexpr unsigned segmentation_descriptor_tag = 0x02;
constexpr unsigned scte_identifier = 0x43554549;  // "CUEI"
// The segmentation types that start a break, an advertisement, a placement opportunity or an
// advertising block. The type that ends each is one greater.
constexpr std::array<unsigned, 7> splice_out_types = {0x22, 0x30, 0x32, 0x34, 0x36, 0x44, 0x46};

// `bit_count` is above 32.
std::int64_t read_ticks(BitReader& reader, unsigned bit_count) {
  const std::int64_t high_bits = reader.read_bits(bit_count - 32);
  return (high_bits << 32) | reader.read_bits(32);
}

std::optional<std::int64_t> read_splice_time(BitReader& reader) {
  const bool is_specified = reader.read_flag();
  reader.read_bits(is_specified ? 6 : 7);
  return is_specified ? std::optional(read_ticks(reader, 33)) : std::nullopt;
}

// Returns false if the event is cancelled.
bool read_event_id(BitReader& reader, std::uint32_t& event_id) {
  event_id = reader.read_bits(32);
  return (reader.read_bits(8) & 0x80) == 0;
}

void read_splice_insert(BitReader& reader, SpliceCue& cue) {
  if (!read_event_id(reader, cue.event_id)) {
    cue.cancellation = SpliceCue::Cancellation::splice_event;
    return;
  }
  cue.kind = reader.read_flag() ? SpliceCue::Kind::splice_out : SpliceCue::Kind::splice_in;
  const bool is_program_splice = reader.read_flag();
  const bool has_duration = reader.read_flag();
  const bool is_immediate = reader.read_flag();
  reader.read_bits(4);
  for (unsigned count = is_program_splice ? 1 : reader.read_bits(8); count > 0; --count) {
    reader.read_bits(is_program_splice ? 0 : 8);  // component_tag
    const auto pts = is_immediate ? std::nullopt : read_splice_time(reader);
    cue.pts = cue.pts ? cue.pts : pts;
  }
  if (has_duration) {
    reader.read_bits(7);
    cue.duration = read_ticks(reader, 33);
  }
}

// `reader` is after descriptor_length. Changes `cue` only for a splice or a cancellation.
void read_segmentation_descriptor(BitReader reader, SpliceCue& cue) {
  std::uint32_t event_id = 0;
  if (reader.read_bits(32) != scte_identifier) return;
  if (!read_event_id(reader, event_id)) {
    cue.event_id = event_id;
    cue.cancellation = SpliceCue::Cancellation::segmentation_event;
    return;
  }
  const bool is_program_segmentation = reader.read_flag();
  const bool has_duration = reader.read_flag();
  reader.read_bits(6);
  reader.read_bits(is_program_segmentation ? 0 : 48 * reader.read_bits(8));  // The components.
  const auto duration = has_duration ? std::optional(read_ticks(reader, 40)) : std::nullopt;
  reader.read_bits(8 * (reader.read_bits(16) & 0xff));  // segmentation_upid
  const unsigned type = reader.read_bits(8);
  if (!reader.is_past_end() && std::ranges::binary_search(splice_out_types, type & ~1U)) {
    cue.kind = type % 2 == 0 ? SpliceCue::Kind::splice_out : SpliceCue::Kind::splice_in;
    cue.event_id = event_id;
    cue.duration = duration;
    cue.start_type = type & ~1U;
  }
}

// Returns the splices and cancellations, as copies of `cue`.
std::vector<SpliceCue> read_time_signal(BitReader& reader, SpliceCue& cue) {
  cue.pts = read_splice_time(reader);
  std::vector<SpliceCue> splices;
  const std::size_t loop_size = reader.read_bits(16);
  const std::size_t end_bit_index = reader.get_bit_index() + (8 * loop_size);
  while (reader.get_bit_index() < end_bit_index && !reader.is_past_end()) {
    const unsigned tag = reader.read_bits(8);
    const unsigned size = reader.read_bits(8);
    if (tag == segmentation_descriptor_tag) {
      SpliceCue splice = cue;
      read_segmentation_descriptor(reader, splice);
      if (splice.kind != SpliceCue::Kind::other ||
          splice.cancellation != SpliceCue::Cancellation::none)
        splices.push_back(std::move(splice));
    }
    reader.read_bits(8 * size);
  }
  return splices;
}

}  // namespace

std::vector<SpliceCue> parse_splice_cues(ByteView section) {
  BitReader reader(section);
  if (reader.read_bits(32) >> 24 != splice_table_id) {
    return {};
  }
  const bool is_encrypted = (reader.read_bits(7) & 0x40) != 0;
  const std::int64_t pts_adjustment = read_ticks(reader, 33);
  reader.read_bits(32);  // From cw_index to splice_command_length.
  const unsigned command = reader.read_bits(8);
  SpliceCue cue{.section = Bytes(section.begin(), section.end())};
  std::vector<SpliceCue> cues;
  if (!is_encrypted) {
    if (command == splice_null || command == bandwidth_reservation) {
      return {};
    }
    if (command == splice_insert) {
      read_splice_insert(reader, cue);
    } else if (command == time_signal) {
      cues = read_time_signal(reader, cue);
    }
  }
  if (reader.is_past_end()) return {};
  if (cues.empty()) cues.push_back(std::move(cue));
  for (SpliceCue& item : cues) {
    if (item.pts) *item.pts += pts_adjustment;
  }
  return cues;
}

bool is_same_event(const SpliceCue& cue, const SpliceCue& other) {
  return cue.section == other.section && cue.kind == other.kind && cue.event_id == other.event_id;
}

}  // namespace fogrelay::containers
