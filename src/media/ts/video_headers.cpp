#include "media/ts/video_headers.h"

#include <algorithm>

#include "media/ts/nal_unit.h"

namespace fogrelay {
namespace {

// Keeps the parameter sets within max_preamble_size together with the tables.
constexpr std::size_t max_stored_size = 4096;
// Enough for the NAL unit header, first_mb_in_slice and slice_type.
constexpr std::size_t min_slice_size = 4;

constexpr unsigned hevc_first_irap_slice = 16;
constexpr unsigned hevc_last_irap_slice = 21;
constexpr unsigned hevc_vps = 32;
constexpr unsigned hevc_sps = 33;
constexpr unsigned hevc_pps = 34;
constexpr unsigned hevc_prefix_sei = 39;
constexpr unsigned recovery_point_sei = 6;

unsigned get_nal_type(Codec codec, ByteView unit) {
  return codec == Codec::h264 ? unit[0] & 0x1f : (unit[0] >> 1) & 0x3f;
}

bool is_parameter_set(Codec codec, unsigned type) {
  return codec == Codec::h264 ? type == h264_sps || type == h264_pps
                              : type >= hevc_vps && type <= hevc_pps;
}

// HEVC streams are assumed to have one VPS and one SPS at a time.
unsigned get_parameter_set_id(unsigned type, ByteView unit) {
  if (type == hevc_vps || type == hevc_sps) {
    return 0;
  }
  const std::size_t offset = type == h264_sps ? 4 : (type == h264_pps ? 1 : 2);
  return BitReader(unit.subspan(std::min(offset, unit.size()))).read_exp_golomb();
}

bool has_recovery_point(ByteView sei_payload) {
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
    if (read_number() == recovery_point_sei) {
      return true;
    }
    const std::size_t message_size = read_number();
    offset += message_size;
  }
  return false;
}

void classify_slice(Codec codec, ByteView slice, bool follows_sps, AccessUnitStart& start) {
  const unsigned type = get_nal_type(codec, slice);
  if (codec == Codec::hevc) {
    start.is_keyframe |= type >= hevc_first_irap_slice && type <= hevc_last_irap_slice;
    return;
  }
  BitReader reader(slice.subspan(1));
  reader.read_exp_golomb();  // first_mb_in_slice
  const bool is_intra = reader.read_exp_golomb() % 5 == 2;
  const bool is_idr = type == h264_idr_slice;
  // Broadcast encoders start an open GOP with an SPS and a non-IDR intra picture.
  start.is_keyframe |= is_idr || (is_intra && follows_sps);
  start.is_open_gop = start.is_keyframe && is_intra && !is_idr;
  start.is_intra_refresh = start.is_keyframe && !is_intra && !is_idr;
}

}  // namespace

AccessUnitStart parse_access_unit_start(Codec codec, ByteView bytes) {
  const bool is_h264 = codec == Codec::h264;
  AccessUnitStart result;
  bool has_sps = false;
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    const unsigned type = get_nal_type(codec, unit);
    if (is_h264 ? type >= h264_slice && type <= h264_idr_slice : type < hevc_vps) {
      result.has_slice = unit.size() >= min_slice_size || !bytes.empty();
      if (!result.has_slice) {
        break;
      }
      classify_slice(codec, unit, has_sps, result);
      return result;
    }
    if (unit.size() < 2) {
      continue;
    }
    if (is_parameter_set(codec, type)) {
      result.parameter_sets.push_back(unit);
      has_sps = has_sps || type == h264_sps;
    } else if (type == (is_h264 ? h264_sei : hevc_prefix_sei)) {
      result.is_keyframe = result.is_keyframe || has_recovery_point(unit.subspan(is_h264 ? 1 : 2));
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
      if (type == h264_sps || type == hevc_sps) {  // A new SPS invalidates the PPSs.
        parameter_sets_.erase(parameter_sets_.lower_bound({type + 1, 0}), parameter_sets_.end());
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

}  // namespace fogrelay
