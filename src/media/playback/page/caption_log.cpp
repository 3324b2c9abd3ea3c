#include "media/playback/page/caption_log.h"

#include <regex>

namespace fogrelay::playback {
namespace {

constexpr std::size_t max_caption_count = 32;  // Roll-up captions change five times a second.
constexpr std::size_t valid_flag = 0x04;
constexpr std::uint8_t padding_byte = 0x80;
constexpr Duration erasure_timeout = 16s;  // Without caption data in a field.

// An ASS event has eight fields before its text.
std::string extract_plain_text(const char* ass_event) {
  static const std::regex markup(R"(^([^,]*,){8}|\{\\[^}]*\}|\\h)");
  static const std::regex line_break(R"(\\N)");
  return std::regex_replace(std::regex_replace(ass_event, markup, ""), line_break, "\n");
}

// Control codes are sent twice, but FFmpeg's decoder ignores every further copy too, and it has no
// backspace. The pairs include their parity bits.
CaptionPair adapt_pair(CaptionPair pair, CaptionPair& last_pair) {
  constexpr CaptionPair alarm_off{0x94, 0xa2};  // It has no effect.
  constexpr CaptionPair empty_extended_character{0x92,
                                                 0x80};  // It replaces the previous character.
  const bool is_control_code = (pair.first & 0x70) == 0x10;
  if (is_control_code && pair == last_pair) return last_pair = alarm_off;
  last_pair = pair;
  const bool is_backspace = pair == CaptionPair{0x94, 0xa1} || pair == CaptionPair{0x15, 0xa1};
  return is_backspace ? empty_extended_character : pair;
}

}  // namespace

void CaptionLog::add_frames(const containers::FrameGroup& group) {
  const containers::VideoFrame& frame = group.video;
  if (frame.is_discontinuity) {  // No later command need erase the present caption.
    reorder_queue_.clear();
    decoders_ = {};
    filters_ = {};
    last_pairs_ = {};
    for (std::size_t field_index = 0; field_index < field_count; ++field_index) {
      add_caption(field_index, {group.capture_time, ""});
    }
  }
  if (!frame.caption_data.empty()) {
    reorder_queue_.emplace(frame.pts, frame.caption_data);
  } else if (decoders_
                 .front()) {  // The decoder reports the last characters only at a later packet.
    reorder_queue_.emplace(frame.pts, Bytes{0, padding_byte, padding_byte});
  }
  // No later frame has a PTS before the next DTS.
  while (!reorder_queue_.empty() && (reorder_queue_.begin()->first <= frame.dts + frame.duration ||
                                     reorder_queue_.size() > containers::max_reorder_frame_count)) {
    const auto entry = reorder_queue_.extract(reorder_queue_.begin());
    for (std::size_t field_index = 0; field_index < field_count; ++field_index) {
      decode_field(field_index, entry.key(),
                   group.capture_time + containers::to_duration(entry.key() - frame.dts),
                   entry.mapped());
    }
  }
  for (std::size_t field_index = 0; field_index < field_count; ++field_index) {
    erase_expired_caption(field_index, group);
  }
}

void CaptionLog::erase_expired_caption(std::size_t field_index,
                                       const containers::FrameGroup& group) {
  if (!decoders_.at(field_index) ||
      group.capture_time - data_times_.at(field_index) < erasure_timeout)
    return;
  const Bytes erase_display{static_cast<std::uint8_t>(valid_flag | field_index), 0x94, 0x2c};
  const CaptionFilter filter = filters_.at(field_index);
  decode_field(field_index, group.video.dts, group.capture_time, erase_display);
  filters_.at(field_index) = filter;  // The next characters can be of another service.
}

void CaptionLog::decode_field(std::size_t field_index, std::int64_t pts, Duration origin_time,
                              Bytes caption_data) {
  // Padding replaces the pairs of other services, because the decoder's timer needs valid entries.
  for (MutableByteView entry = caption_data; entry.size() >= 3; entry = entry.subspan(3)) {
    if ((entry[0] & 0x07U) != (valid_flag | field_index)) continue;
    if (!filters_.at(field_index).accept_pair(entry[1] & 0x7f, entry[2] & 0x7f)) {
      entry[1] = entry[2] = padding_byte;
    }
    if (((entry[1] | entry[2]) & 0x7f) == 0) continue;
    data_times_.at(field_index) = origin_time;
    std::tie(entry[1], entry[2]) = adapt_pair({entry[1], entry[2]}, last_pairs_.at(field_index));
  }
  containers::CodecContextPointer& decoder = decoders_.at(field_index);
  if (!decoder) {
    decoder = containers::open_decoder(
        AV_CODEC_ID_EIA_608, {{"real_time", "1"}, {"data_field", std::to_string(field_index)}});
    decoder->pkt_timebase = {1, containers::ticks_per_second};
  }
  AVSubtitle subtitle{};
  int has_subtitle = 0;
  if (containers::get_ffmpeg().avcodec_decode_subtitle2(
          decoder.get(), &subtitle, &has_subtitle,
          containers::create_packet(caption_data, pts, 0).get()) < 0 ||
      has_subtitle == 0) {
    return;
  }
  std::string text = extract_plain_text(subtitle.rects[subtitle.num_rects - 1]->ass);
  containers::get_ffmpeg().avsubtitle_free(&subtitle);
  add_caption(field_index, {origin_time, std::move(text)});
}

void CaptionLog::add_caption(std::size_t field_index, Caption caption) {
  const std::string channel_name(containers::caption_service_names.at(field_index));
  if (caption.text.empty() && !captions_.contains(channel_name)) {
    return;
  }
  std::deque<Caption>& captions = captions_[channel_name];
  if (captions.size() == max_caption_count) {
    captions.pop_front();
  }
  captions.push_back(std::move(caption));
}

}  // namespace fogrelay::playback
