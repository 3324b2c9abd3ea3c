#include "media/remux/mp4_fragment.h"

#include "media/containers/ts/nal_unit.h"

namespace fogrelay::remux {
namespace {

constexpr std::uint32_t keyframe_flags = 0x02000000;
constexpr std::uint32_t dependent_frame_flags = 0x01010000;

}  // namespace

void Mp4Fragment::add_video_frame(const containers::VideoFrame& frame) {
  if (video_.samples.empty()) video_.start_time = frame.dts;
  const std::size_t offset = video_.data.get_size();
  for (ByteView unread = frame.bytes; !unread.empty();) {
    const ByteView unit = containers::take_nal_unit(unread);
    if (!unit.empty()) video_.data.write_sized_bytes<std::uint32_t>(unit);
  }
  video_.samples.push_back(
      {.duration = static_cast<std::uint32_t>(frame.duration),
       .size = static_cast<std::uint32_t>(video_.data.get_size() - offset),
       .flags = frame.is_keyframe ? keyframe_flags : dependent_frame_flags,
       .composition_offset = static_cast<std::uint32_t>(frame.pts - frame.dts)});
}

void Mp4Fragment::add_audio_frame(const containers::AudioFrame& frame, int sample_count) {
  if (audio_.samples.empty()) audio_.start_time = frame.sample_index;
  audio_.data.write_bytes(frame.bytes);
  audio_.samples.push_back({.duration = static_cast<std::uint32_t>(sample_count),
                            .size = static_cast<std::uint32_t>(frame.bytes.size()),
                            .flags = keyframe_flags,
                            .composition_offset = 0});
}

Bytes Mp4Fragment::take_boxes(std::uint32_t sequence_number) {
  BoxWriter writer;
  writer.open_box("moof");
  writer.write_box("mfhd", {0, sequence_number});
  write_track_fragment(writer, mp4_video_track_id, video_);
  write_track_fragment(writer, mp4_audio_track_id, audio_);
  writer.close_box();
  writer.open_box("mdat");
  for (TrackRun* run : {&video_, &audio_}) {
    if (run->samples.empty()) continue;
    writer.replace_word(run->data_offset_position, writer.get_size());
    writer.write_bytes(run->data.take_bytes());
    *run = {};
  }
  writer.close_box();
  return writer.take_bytes();
}

void Mp4Fragment::write_track_fragment(BoxWriter& writer, std::uint32_t track_id, TrackRun& run) {
  constexpr std::uint32_t base_is_moof_flag = 0x020000;
  constexpr std::uint32_t version_1 = 0x01000000;
  constexpr std::uint32_t run_flags = 0x000f01;  // A data offset, and all four fields per sample.
  if (run.samples.empty()) return;
  writer.open_box("traf");
  writer.write_box("tfhd", {base_is_moof_flag, track_id});
  writer.open_box("tfdt", {version_1});
  writer.write_integers({run.start_time});
  writer.close_box();
  writer.open_box("trun", {run_flags, static_cast<std::uint32_t>(run.samples.size()), 0});
  run.data_offset_position = writer.get_size() - sizeof(std::uint32_t);
  for (const Sample& sample : run.samples) {
    writer.write_integers({sample.duration, sample.size, sample.flags, sample.composition_offset});
  }
  writer.close_box();
  writer.close_box();
}

}  // namespace fogrelay::remux
