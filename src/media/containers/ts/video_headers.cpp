#include "media/containers/ts/video_headers.h"

#include <algorithm>
#include <bit>

#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/pes_reader.h"

namespace fogrelay::containers {
namespace {

// Keeps the parameter sets within max_preamble_size together with the tables.
constexpr std::size_t max_stored_size = 4096;
// Enough for the NAL unit header, first_mb_in_slice and slice_type.
constexpr std::size_t min_slice_size = 4;

constexpr unsigned hevc_first_irap_slice = 16;
constexpr unsigned hevc_cra_slice = 21;
constexpr unsigned hevc_vps = 32;
constexpr unsigned hevc_pps = 34;
constexpr unsigned hevc_delimiter = 35;
constexpr unsigned hevc_prefix_sei = 39;
constexpr unsigned h264_delimiter = 9;
constexpr unsigned registered_user_data_sei = 4;
constexpr unsigned recovery_point_sei = 6;
constexpr std::string_view caption_data_prefix{"\xb5\x00\x31GA94\x03", 8};  // ATSC A/72.

bool is_parameter_set(Codec codec, unsigned type) {
  return codec == Codec::h264 ? type == h264_sps || type == h264_pps
                              : type >= hevc_vps && type <= hevc_pps;
}

unsigned get_parameter_set_id(unsigned type, ByteView unit) {
  if (type == hevc_vps) {
    return BitReader(unit).read_bits(20) & 0x0f;
  }
  if (type == hevc_sps) {
    const Bytes sps = remove_emulation_prevention(unit);
    BitReader reader(sps);
    return read_hevc_sps_id(reader);
  }
  const std::size_t offset = type == h264_sps ? 4 : (type == h264_pps ? 1 : 2);
  return BitReader(unit.subspan(std::min(offset, unit.size()))).read_exp_golomb();
}

// Returns the identifier of the SPS to which a PPS refers.
unsigned get_referenced_sps_id(unsigned type, ByteView pps) {
  BitReader reader(pps.subspan(type == h264_pps ? 1 : 2));
  reader.read_exp_golomb();
  return reader.read_exp_golomb();
}

void read_sei_messages(ByteView sei_payload, AccessUnitStart& start) {
  const Bytes messages = remove_emulation_prevention(sei_payload);
  std::size_t offset = 0;
  const auto read_number = [&] {
    std::size_t value = 0;
    while (offset < messages.size()) {
      value += messages[offset];
      if (messages[offset++] != 0xff) {
        break;
      }
    }
    return value;
  };
  while (offset + 2 < messages.size()) {
    const std::size_t message_type = read_number();
    const std::size_t message_size = read_number();
    start.is_keyframe = start.is_keyframe || message_type == recovery_point_sei;
    if (message_type == registered_user_data_sei && offset + message_size <= messages.size()) {
      append_bytes(
          start.caption_data,
          get_caption_data(ByteView(messages).subspan(offset, message_size), caption_data_prefix));
    }
    offset += message_size;
  }
}

void classify_slice(Codec codec, ByteView slice, bool follows_sps, AccessUnitStart& start) {
  const unsigned type = get_nal_type(codec, slice);
  if (codec == Codec::hevc) {
    start.is_keyframe |= type >= hevc_first_irap_slice && type <= hevc_cra_slice;
    start.is_open_gop =
        start.is_keyframe && (type == hevc_cra_slice || type < hevc_first_irap_slice);
    return;
  }
  BitReader reader(slice.subspan(1));
  reader.read_exp_golomb();  // first_mb_in_slice
  const bool is_intra = reader.read_exp_golomb() % 5 == 2;
  const bool is_idr = type == h264_idr_slice;
  start.is_intra = is_intra;
  // Broadcast encoders start an open GOP with an SPS and a non-IDR intra picture.
  start.is_keyframe |= is_idr || (is_intra && follows_sps);
  start.is_open_gop = start.is_keyframe && is_intra && !is_idr;
  start.is_intra_refresh = start.is_keyframe && !is_intra && !is_idr;
}

}  // namespace

ByteView get_caption_data(ByteView user_data, std::string_view prefix) {
  const std::size_t header_size = prefix.size() + 2;
  if (user_data.size() < header_size || !to_string_view(user_data).starts_with(prefix)) {
    return {};
  }
  const std::size_t entry_count = user_data[prefix.size()] & 0x1f;
  return user_data.subspan(header_size,
                           3 * std::min(entry_count, (user_data.size() - header_size) / 3));
}

CaptionServices find_caption_services(ByteView caption_data) {
  CaptionServices services;
  for (ByteView entry = caption_data; entry.size() >= 3; entry = entry.subspan(3)) {
    const bool is_valid = (entry[0] & 0x04) != 0;
    const unsigned type = entry[0] & 0x03;
    // The second field usually has only padding or program data, and captions have control codes.
    const bool is_control_code = (entry[1] & 0x70) == 0x10;
    if (is_valid && (type != 1 || is_control_code)) {
      services.set(std::min(type, 2U));
    }
  }
  return services;
}

unsigned read_hevc_sps_id(BitReader& reader) {
  constexpr unsigned profile_bit_count = 88;
  constexpr unsigned level_bit_count = 8;
  const unsigned sub_layer_count = (reader.read_bits(24) >> 1) & 0x07;
  reader.read_bits(profile_bit_count + level_bit_count);
  const unsigned presence_flags = reader.read_bits(sub_layer_count > 0 ? 16 : 0);
  reader.read_bits((profile_bit_count * std::popcount(presence_flags & 0xaaaa)) +
                   (level_bit_count * std::popcount(presence_flags & 0x5555)));
  return reader.read_exp_golomb();
}

unsigned get_nal_type(Codec codec, ByteView unit) {
  return codec == Codec::h264 ? unit[0] & 0x1f : (unit[0] >> 1) & 0x3f;
}

bool has_parameter_sets(ByteView preamble) {
  const std::optional<std::size_t> offset = find_video_frame_start(preamble);
  if (!offset) return false;
  PesReader reader;
  ByteView bytes =
      reader.read_packet(parse_ts_packet(preamble.subspan(*offset, ts_packet_size))).stream_bytes;
  const ByteView unit = take_nal_unit(bytes);
  return !unit.empty() && (get_nal_type(Codec::h264, unit) == h264_sps ||
                           get_nal_type(Codec::hevc, unit) == hevc_vps);
}

ByteView find_sps(Codec codec, ByteView parameter_sets) {
  const unsigned sps_type = codec == Codec::h264 ? h264_sps : hevc_sps;
  ByteView unit = take_nal_unit(parameter_sets);
  while (!unit.empty() && get_nal_type(codec, unit) != sps_type) {
    unit = take_nal_unit(parameter_sets);
  }
  return unit;
}

AccessUnitStart parse_access_unit_start(Codec codec, ByteView bytes) {
  const bool is_h264 = codec == Codec::h264;
  AccessUnitStart result;
  bool has_sps = false;
  const std::uint8_t* const first_byte = bytes.data();
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    const unsigned type = get_nal_type(codec, unit);
    if (is_h264 ? type >= h264_slice && type <= h264_idr_slice : type < hevc_vps) {
      result.has_slice = unit.size() >= min_slice_size || !bytes.empty();
      if (!result.has_slice) {
        break;
      }
      result.first_slice = unit;
      classify_slice(codec, unit, has_sps, result);
      return result;
    }
    if (type == (is_h264 ? h264_delimiter : hevc_delimiter) && result.parameter_sets.empty()) {
      result.delimiter_size = unit.data() + unit.size() - first_byte;
    }
    if (unit.size() < 2) {
      continue;
    }
    if (is_parameter_set(codec, type)) {
      result.parameter_sets.push_back(unit);
      has_sps = has_sps || type == h264_sps;
    } else if (type == (is_h264 ? h264_sei : hevc_prefix_sei)) {
      read_sei_messages(unit.subspan(is_h264 ? 1 : 2), result);
    }
  }
  result.is_keyframe = false;
  return result;
}

void ParameterSetStore::add_parameter_sets(const std::vector<ByteView>& parameter_sets) {
  for (const ByteView unit : parameter_sets) {
    const unsigned type = get_nal_type(codec_, unit);
    const TypeAndId key{type, get_parameter_set_id(type, unit)};
    if (const auto entry = parameter_sets_.find(key); entry != parameter_sets_.end()) {
      if (std::ranges::equal(entry->second, unit)) {
        continue;
      }
      parameter_sets_.erase(entry);
      if (type == h264_sps || type == hevc_sps) {  // A new SPS invalidates its PPSs.
        std::erase_if(parameter_sets_, [pps_type = type + 1, &key](const auto& other) {
          return other.first.first == pps_type &&
                 get_referenced_sps_id(pps_type, other.second) == key.second;
        });
      }
    }
    if (to_annex_b().size() + unit.size() <= max_stored_size) {
      parameter_sets_.emplace(key, Bytes(unit.begin(), unit.end()));
    }
  }
}

bool ParameterSetStore::is_complete() const {
  const auto has_type = [this](unsigned type) {
    const auto entry = parameter_sets_.lower_bound({type, 0});
    return entry != parameter_sets_.end() && entry->first.first == type;
  };
  return codec_ == Codec::h264 ? has_type(h264_sps) && has_type(h264_pps)
                               : has_type(hevc_vps) && has_type(hevc_sps) && has_type(hevc_pps);
}

Bytes ParameterSetStore::to_annex_b() const {
  Bytes bytes;
  for (const auto& [key, unit] : parameter_sets_) {
    append_nal_unit(bytes, unit);
  }
  return bytes;
}

}  // namespace fogrelay::containers
