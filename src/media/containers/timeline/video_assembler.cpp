#include "media/containers/timeline/video_assembler.h"

#include "media/containers/ts/sequence_parameters.h"

namespace fogrelay::containers {

std::vector<AssembledFrame> VideoAssembler::add_access_unit(const ParsedFrame& unit) {
  AccessUnitStart start = parse_access_unit_start(unit.format.codec, unit.bytes);
  if (!parameter_sets_) {
    parameter_sets_.emplace(unit.format.codec);
  }
  parameter_sets_->add_parameter_sets(start.parameter_sets);
  const std::optional<SliceHeader> field = parse_field_header(unit, start);
  std::vector<AssembledFrame> frames;
  if (!start.has_slice) {
    return frames;
  }
  if (unit.format.codec == Codec::h264) {
    h264_classifier_.classify_picture(start);
  }
  if (first_field_) {
    const bool is_second_field = field &&
                                 field->frame_number == first_field_->header.frame_number &&
                                 field->is_bottom_field != first_field_->header.is_bottom_field;
    frames.push_back(std::move(first_field_->frame));
    first_field_.reset();
    if (is_second_field) {
      VideoFrame& video = frames.back().video;
      append_bytes(video.bytes, unit.bytes.subspan(start.delimiter_size));
      video.is_damaged = video.is_damaged || unit.is_damaged;
      append_bytes(video.caption_data, start.caption_data);
      return frames;
    }
  }
  if (field) {
    first_field_ = {.frame = create_frame(unit, start), .header = *field};
  } else {
    frames.push_back(create_frame(unit, start));
  }
  return frames;
}

AssembledFrame VideoAssembler::create_frame(const ParsedFrame& unit, const AccessUnitStart& start) {
  AssembledFrame frame{.video = {.bytes = Bytes(unit.bytes.begin(), unit.bytes.end()),
                                 .is_damaged = unit.is_damaged,
                                 .caption_data = start.caption_data},
                       .timestamps = unit.timestamps,
                       .picture_order_count = unit.picture_order_count};
  if (!start.is_keyframe || !parameter_sets_->is_complete() || unit.format.width <= 0) {
    return frame;
  }
  is_intra_refresh_ = start.is_intra_refresh;
  frame.video.is_keyframe = true;
  frame.video.is_open_gop = start.is_open_gop;
  frame.track = {.format = unit.format, .parameter_sets = parameter_sets_->to_annex_b()};
  frame.track->format.sample_aspect_ratio =
      read_sample_aspect_ratio(unit.format.codec, frame.track->parameter_sets);
  ParameterSetStore inline_parameter_sets(unit.format.codec);
  inline_parameter_sets.add_parameter_sets(start.parameter_sets);
  if (inline_parameter_sets.get_count() < parameter_sets_->get_count()) {
    Bytes& bytes = frame.video.bytes;
    bytes.insert(bytes.begin() + static_cast<std::ptrdiff_t>(start.delimiter_size),
                 frame.track->parameter_sets.begin(), frame.track->parameter_sets.end());
  }
  return frame;
}

// Returns nullopt unless `unit` is an H.264 field. In HEVC, a field is a sample of its own.
std::optional<SliceHeader> VideoAssembler::parse_field_header(const ParsedFrame& unit,
                                                              const AccessUnitStart& start) {
  if (unit.format.codec != Codec::h264) {
    return std::nullopt;
  }
  for (const ByteView parameter_set : start.parameter_sets) {
    slice_parser_.add_parameter_set(parameter_set);
  }
  return unit.is_field ? slice_parser_.parse_slice(start.first_slice) : std::nullopt;
}

}  // namespace fogrelay::containers
