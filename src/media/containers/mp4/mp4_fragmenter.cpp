#include "media/containers/mp4/mp4_fragmenter.h"

#include "media/containers/ffmpeg/muxer.h"
#include "media/containers/mp4/codec_string.h"

namespace fogrelay::containers {
namespace {

CodecParametersPointer create_parameters(const VideoTrack& track) {
  CodecParametersPointer parameters(get_ffmpeg().avcodec_parameters_alloc());
  parameters->codec_type = AVMEDIA_TYPE_VIDEO;
  parameters->codec_id = get_codec_id(track.format.codec);
  // Apple's players require hvc1 instead of FFmpeg's default, hev1.
  parameters->codec_tag =
      track.format.codec == Codec::h264 ? MKTAG('a', 'v', 'c', '1') : MKTAG('h', 'v', 'c', '1');
  parameters->width = track.format.width;
  parameters->height = track.format.height;
  parameters->sample_aspect_ratio = {track.format.sample_aspect_ratio.width,
                                     track.format.sample_aspect_ratio.height};
  set_extradata(*parameters, track.parameter_sets);
  return parameters;
}

CodecParametersPointer create_parameters(const AudioTrack& track) {
  CodecParametersPointer parameters(get_ffmpeg().avcodec_parameters_alloc());
  parameters->codec_type = AVMEDIA_TYPE_AUDIO;
  parameters->codec_id = AV_CODEC_ID_AAC;
  parameters->sample_rate = track.config.get_sample_rate();
  parameters->frame_size = aac_frame_sample_count;
  get_ffmpeg().av_channel_layout_default(&parameters->ch_layout, track.config.get_channel_count());
  set_extradata(*parameters, track.config.to_audio_specific_config());
  return parameters;
}

}  // namespace

Mp4Fragmenter::Mp4Fragmenter(const TrackSet& tracks, TrackSelection selection)
    : video_(selection.has_video ? tracks.video : std::nullopt),
      audio_index_(selection.audio_index.value_or(tracks.audio.size())),
      first_track_id_(selection.has_video && !tracks.video ? 2 : 1) {
  if (audio_index_ < tracks.audio.size()) {
    audio_ = tracks.audio[audio_index_];
  }
}

Bytes Mp4Fragmenter::write_initialization() const { return create_muxer(0)->take_output(); }

Bytes Mp4Fragmenter::write_fragment(std::span<const FrameGroup> groups,
                                    std::uint64_t fragment_index) const {
  const std::unique_ptr<Muxer> muxer = create_muxer(fragment_index);
  std::ignore = muxer->take_output();
  for (const FrameGroup& group : groups) {
    if (const VideoFrame& frame = group.video; video_ && !frame.bytes.empty()) {
      const PacketPointer packet = create_packet(frame.bytes, frame.dts, frame.duration);
      packet->pts = frame.pts;
      packet->flags = frame.is_keyframe ? AV_PKT_FLAG_KEY : 0;
      muxer->write_packet(0, *packet, {1, ticks_per_second});
    }
    if (!audio_) {
      continue;
    }
    for (const AudioFrame& frame : group.audio.at(audio_index_)) {
      const PacketPointer packet =
          create_packet(frame.bytes, frame.sample_index, aac_frame_sample_count);
      packet->flags = AV_PKT_FLAG_KEY;
      muxer->write_packet(video_ ? 1 : 0, *packet, {1, audio_->config.get_sample_rate()});
    }
  }
  muxer->flush_packets();
  return muxer->take_output();
}

std::string Mp4Fragmenter::format_codecs() const {
  std::vector<std::string> codecs;
  if (video_) {
    codecs.push_back(format_video_codec(video_->format.codec, video_->parameter_sets));
  }
  if (audio_) {
    codecs.push_back(fmt::format("mp4a.40.{}", audio_->config.object_type));
  }
  return fmt::to_string(fmt::join(codecs, ","));
}

std::unique_ptr<Muxer> Mp4Fragmenter::create_muxer(std::uint64_t fragment_index) const {
  const CodecParametersPointer video = video_ ? create_parameters(*video_) : nullptr;
  const CodecParametersPointer audio = audio_ ? create_parameters(*audio_) : nullptr;
  std::vector<const AVCodecParameters*> streams{video.get(), audio.get()};
  std::erase(streams, nullptr);
  // frag_discont without an edit list makes the fragment's tfdt equal to its first DTS.
  return std::make_unique<Muxer>(
      "mp4", streams,
      FfmpegOptions::List{{"movflags", "frag_custom+empty_moov+default_base_moof+frag_discont"},
                          {"use_editlist", "0"},
                          {"use_stream_ids_as_track_ids", "1"},
                          {"avoid_negative_ts", "make_non_negative"},
                          {"fragment_index", std::to_string((fragment_index % INT_MAX) + 1)}},
      first_track_id_);
}

}  // namespace fogrelay::containers
