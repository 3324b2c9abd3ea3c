#include "media/playback/page/fragment_broadcaster.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace fogrelay::playback {
namespace {

// Beyond these limits, a new reader waits for the next keyframe.
constexpr std::size_t max_recent_size = http::QueueLimits{}.max_size / 2;
constexpr std::size_t max_recent_group_count = 720;
constexpr std::size_t box_header_size = 8;

void append_with_metadata(Bytes& output, ByteView media, const containers::FrameGroup& group,
                          nlohmann::json metadata = {}) {
  metadata["size"] = media.size();
  metadata["time_s"] = static_cast<double>(group.video.dts) / containers::ticks_per_second;
  metadata["origin_time_ms"] = group.capture_time / 1ms;
  const std::string text = metadata.dump();
  containers::append_bytes(
      output, to_big_endian(static_cast<std::uint32_t>(box_header_size + text.size())));
  containers::append_bytes(output, to_byte_view("free"));
  containers::append_bytes(output, to_byte_view(text));
  containers::append_bytes(output, media);
}

}  // namespace

void FragmentBroadcaster::add_reader(std::shared_ptr<http::HttpStream> stream,
                                     std::size_t audio_index) {
  std::erase_if(readers_, [](const Reader& reader) { return !reader.stream->is_open(); });
  readers_.push_back({.stream = std::move(stream), .audio_index = audio_index});
  if (!recent_groups_.empty()) {
    send_groups(readers_.back(), recent_groups_);
  }
}

bool FragmentBroadcaster::has_readers() const {
  return std::ranges::any_of(readers_,
                             [](const Reader& reader) { return reader.stream->is_open(); });
}

void FragmentBroadcaster::replay_frames(containers::FrameSink& sink) const {
  sink.start_period(tracks_);
  for (const containers::FrameGroup& group : recent_groups_) {
    sink.add_frames(group);
  }
}

void FragmentBroadcaster::start_period(const containers::TrackSet& tracks) {
  tracks_ = tracks;
  recent_groups_.clear();
  for (Reader& reader : readers_) {
    reader.filter.reset();
  }
}

void FragmentBroadcaster::add_frames(const containers::FrameGroup& group) {
  if (group.video.is_keyframe || recent_size_ > max_recent_size ||
      recent_groups_.size() == max_recent_group_count) {
    recent_groups_.clear();
    recent_size_ = 0;
  }
  if (group.video.is_keyframe || !recent_groups_.empty()) {
    recent_groups_.push_back(group);
    recent_size_ += group.video.bytes.size();
  }
  std::erase_if(readers_, [](const Reader& reader) { return !reader.stream->is_open(); });
  for (Reader& reader : readers_) {
    send_groups(reader, {group});
  }
}

void FragmentBroadcaster::send_groups(Reader& reader,
                                      std::vector<containers::FrameGroup> groups) const {
  if (!reader.filter && !groups.front().video.is_keyframe) {
    return;
  }
  try {
    const auto block = std::make_shared<const Bytes>(write_groups(reader, groups));
    if (!block->empty() && !reader.stream->write(block)) {
      reader.stream->finish();
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("a response for /stream.mp4 ends: {}", error.what());
    reader.stream->finish();
  }
}

Bytes FragmentBroadcaster::write_groups(Reader& reader,
                                        std::span<containers::FrameGroup> groups) const {
  const bool has_video = tracks_.video && containers::has_nal_units(tracks_.video->format.codec);
  const remux::Mp4Fragmenter fragmenter(
      tracks_, {.has_video = has_video,
                .audio_index = reader.audio_index < tracks_.audio.size() ? reader.audio_index : 0});
  Bytes output;
  if (reader.tracks != tracks_) {
    reader.tracks = tracks_;
    const nlohmann::json description = {{"codecs", fragmenter.format_codecs()},
                                        {"has_video", has_video},
                                        {"has_audio", !tracks_.audio.empty()}};
    append_with_metadata(output, fragmenter.write_initialization(), groups.front(),
                         {{"tracks", description}});
  }
  if (!reader.filter) {
    reader.filter.emplace(tracks_.video ? tracks_.video->format.codec : containers::Codec::h264);
  }
  if (has_video) {
    for (containers::FrameGroup& group : groups) {
      reader.filter->filter_frame(group.video);
    }
  }
  const Bytes fragment = fragmenter.write_fragment(groups, reader.fragment_count++);
  if (!fragment.empty()) {
    append_with_metadata(output, fragment, groups.back());
  }
  return output;
}

}  // namespace fogrelay::playback
