#include "media/playback/page/page_service.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <nlohmann/json.hpp>

namespace fogrelay::playback {
namespace {

bool can_browsers_start(containers::Codec codec, ByteView keyframe) {
  return containers::has_nal_units(codec) &&
         !containers::parse_access_unit_start(codec, keyframe).is_intra_refresh;
}

}  // namespace

PageService::PageService(http::HttpServer& server) : server_(server) {
  server.add_async_route("GET", "/stream.mp4", [this](const auto& request, const auto& responder) {
    handle_stream_request(request, *responder);
  });
  server.add_route("GET", "/captions.json", [this](const auto&) {
    nlohmann::json document = nlohmann::json::object();
    for (const auto& [channel_name, captions] : captions_.get_captions()) {
      for (const Caption& caption : captions) {
        document[channel_name].push_back(
            {{"origin_time_ms", caption.origin_time / 1ms}, {"text", caption.text}});
      }
    }
    return http::HttpResponse{.content_type = "application/json", .body = document.dump()};
  });
}

nlohmann::json PageService::describe_media() const {
  std::vector<std::string> languages(tracks_.audio.size());
  std::ranges::transform(tracks_.audio, languages.begin(), &containers::AudioTrack::language);
  std::vector<std::string> channel_names;
  for (const auto& [channel_name, captions] : captions_.get_captions()) {
    channel_names.push_back(channel_name);
  }
  return {{"live_duration_ms", containers::to_duration(live_ticks_) / 1ms},
          {"needs_transcoding", needs_transcoding_},
          {"has_open_gop", has_open_gop_},
          {"audio_languages", languages},
          {"audio_description_indices", tracks_.list_description_indices()},
          {"caption_channels", channel_names}};
}

void PageService::start_period(const containers::TrackSet& tracks) {
  tracks_ = tracks;
  original_output_.start_period(tracks);
  if (transcoding_worker_) {
    transcoding_worker_->start_period(tracks);
  }
}

void PageService::add_frames(const containers::FrameGroup& group) {
  // A browser does not play past the end of the video, so audio alone must not cause restarts.
  const bool has_video_stopped = tracks_.video && group.video.bytes.empty();
  live_ticks_ = has_video_stopped ? 0 : live_ticks_ + group.video.duration;
  if (group.video.is_keyframe && !has_video_stopped) {
    has_open_gop_ = group.video.is_open_gop;
    needs_transcoding_ =
        tracks_.video && !can_browsers_start(tracks_.video->format.codec, group.video.bytes);
  }
  captions_.add_frames(group);
  original_output_.add_frames(group);
  if (transcoding_worker_ && transcoded_output_->has_readers()) {
    transcoding_worker_->add_frames(group);
  } else {
    transcoding_worker_.reset();
    transcoded_output_.reset();
  }
}

void PageService::flush_frames() {
  live_ticks_ = 0;
  original_output_.flush_frames();
  if (transcoded_output_) {
    transcoded_output_->flush_frames();
  }
}

void PageService::handle_stream_request(const http::HttpRequest& request,
                                        http::HttpResponder& responder) {
  const std::string text = request.get_query_parameter("audio").value_or("0");
  std::size_t audio_index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), audio_index);
  if (error != std::errc{} || end != text.data() + text.size()) {
    responder.send({.status = 400, .body = "the parameter audio must be a track index from 0\n"});
    return;
  }
  const bool is_transcoded = request.query.contains("transcode");
  if (is_transcoded && !transcoding_worker_) {
    start_transcoding();
  }
  (is_transcoded ? *transcoded_output_ : original_output_)
      .add_reader(responder.start_stream({.content_type = "video/mp4"}, {}), audio_index);
}

void PageService::start_transcoding() {
  spdlog::info("transcoding the video for a browser that cannot decode it");
  transcoded_output_ = std::make_shared<FragmentBroadcaster>();
  transcoding_worker_.emplace([&server = server_, weak_output = std::weak_ptr(transcoded_output_)](
                                  TranscodingWorker::Item item) {
    server.post([weak_output, item = std::move(item)] {
      if (const auto output = weak_output.lock()) {
        if (item.tracks) {
          output->start_period(*item.tracks);
        }
        output->add_frames(item.group);
      }
    });
  });
  original_output_.replay_frames(*transcoding_worker_);
}

}  // namespace fogrelay::playback
