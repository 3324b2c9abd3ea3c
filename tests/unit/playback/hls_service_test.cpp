#include "playback/hls/hls_service.h"

#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

#include "unit/media/ts_builder.h"

namespace fogrelay {
namespace {

using testing::HasSubstr;
using testing::Not;

struct RecordingResponder final : HttpResponder {
  void send(HttpResponse value) override { response = std::move(value); }
  std::shared_ptr<HttpStream> start_stream(HttpResponse /*head*/, QueueLimits /*limits*/) override {
    return nullptr;
  }
  std::optional<HttpResponse> response;
};

class HlsServiceTest : public testing::Test {
 protected:
  void add_frames(int frame_count, bool follows_skip = false) {
    for (int index = 0; index < frame_count; ++index, pts += frame_ticks) {
      const bool is_keyframe = frame_index++ % keyframe_interval == 0;
      Bytes packets = builder.build_tables();
      for (; has_audio && audio_pts <= pts; audio_pts += 1920) {
        append_bytes(packets, builder.build_audio(audio_pts));
      }
      append_bytes(packets,
                   builder.build_video(pts, is_keyframe ? h264_keyframe : h264_predicted_slice));
      const PlayedChunk chunk{
          .payload = packets,
          .random_access_offset = is_keyframe ? std::optional(0U) : std::nullopt};
      service.add_chunk({}, 1800000000s, StoredChunk(chunk, follows_skip && index == 0));
    }
  }

  std::shared_ptr<RecordingResponder> request_playlist(
      std::map<std::string, std::string> query = {}) {
    auto responder = std::make_shared<RecordingResponder>();
    service.handle_playlist_request({}, {.query = std::move(query)}, responder);
    return responder;
  }
  std::shared_ptr<RecordingResponder> request_media(const std::string& name) {
    auto responder = std::make_shared<RecordingResponder>();
    service.handle_media_request({}, {.path = "/hls/" + name}, responder);
    return responder;
  }
  std::string get_playlist() { return request_playlist()->response.value().body; }
  std::string get_media(const std::string& name) {
    return request_media(name)->response.value().body;
  }

  // The duration rules of the specification, sections 4.4.3.1 and 4.4.4.9.
  void check_durations() {
    constexpr double part_target = 0.334;
    std::istringstream playlist(get_playlist());
    bool must_end_segment = false;
    double listed_duration = 0;
    int target_duration = 0;
    for (std::string line; std::getline(playlist, line);) {
      if (line.starts_with("#EXT-X-PART:DURATION=")) {
        const double duration = std::stod(line.substr(line.find('=') + 1));
        EXPECT_LE(duration, part_target);
        EXPECT_FALSE(must_end_segment) << "a short part precedes " << line;
        must_end_segment = duration < 0.85 * part_target && !line.ends_with("INDEPENDENT=YES");
      } else if (line.starts_with("#EXT-X-TARGETDURATION:")) {
        target_duration = std::stoi(line.substr(line.find(':') + 1));
      } else if (line.starts_with("#EXTINF:")) {
        const double duration = std::stod(line.substr(line.find(':') + 1));
        EXPECT_LE(std::round(duration), target_duration);
        listed_duration += duration;
        must_end_segment = false;
      }
    }
    EXPECT_GE(listed_duration, 3 * target_duration);
  }

  HlsService service;
  TsBuilder builder;
  std::int64_t frame_ticks = 3000;
  int keyframe_interval = 30;
  bool has_audio = true;
  int frame_index = 0;
  std::int64_t pts = 0;
  std::int64_t audio_pts = 0;
};

class HlsDurationTest : public HlsServiceTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(HlsDurationTest, PartsAndSegmentsRespectTheirTargets) {
  std::tie(frame_ticks, keyframe_interval) = GetParam();
  const auto first_request = request_playlist();
  add_frames(static_cast<int>(60 * ticks_per_second / frame_ticks));
  const std::string& first_playlist = first_request->response.value().body;
  EXPECT_THAT(get_playlist(),
              testing::StartsWith(first_playlist.substr(0, first_playlist.find("#EXT-X-MEDIA"))));
  check_durations();
  EXPECT_THAT(get_playlist(), Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
}

INSTANTIATE_TEST_SUITE_P(FrameTicksAndKeyframeIntervals, HlsDurationTest,
                         testing::Combine(testing::Values(1500, 1800, 3003, 3600, 3750, 9000),
                                          testing::Values(1, 7, 50, 250)));

TEST_F(HlsServiceTest, ASegmentIsTheConcatenationOfItsParts) {
  add_frames(35);
  EXPECT_THAT(get_playlist(),
              HasSubstr("#EXT-X-MAP:URI=\"hls/init/0.mp4\"\n"
                        "#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:00.000Z\n"
                        "#EXT-X-PART:DURATION=0.33333,URI=\"hls/part/0.m4s\",INDEPENDENT=YES\n"
                        "#EXT-X-PART:DURATION=0.33333,URI=\"hls/part/1.m4s\"\n"
                        "#EXT-X-PART:DURATION=0.33333,URI=\"hls/part/2.m4s\"\n"
                        "#EXTINF:1.00000,\nhls/segment/0.m4s\n"
                        "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"hls/part/3.m4s\"\n"));
  EXPECT_EQ(get_media("segment/0.m4s"),
            get_media("part/0.m4s") + get_media("part/1.m4s") + get_media("part/2.m4s"));
  EXPECT_EQ(get_media("part/0.m4s").substr(4, 4), "moof");
  EXPECT_THAT(get_media("init/0.mp4"), testing::AllOf(HasSubstr("avcC"), HasSubstr("mp4a")));
}

TEST_F(HlsServiceTest, BlocksReloadsAndThePreloadHintUntilThePartExists) {
  add_frames(35);
  const auto reload = request_playlist({{"_HLS_msn", "1"}, {"_HLS_part", "0"}});
  const auto reload_past_last_part = request_playlist({{"_HLS_msn", "0"}, {"_HLS_part", "3"}});
  const auto reload_of_segment = request_playlist({{"_HLS_msn", "1"}});
  const auto hint = request_media("part/3.m4s");
  EXPECT_FALSE(reload->response || reload_past_last_part->response || hint->response);

  add_frames(10);
  EXPECT_THAT(reload->response.value().body, HasSubstr("URI=\"hls/part/3.m4s\",INDEPENDENT"));
  EXPECT_EQ(reload_past_last_part->response.value().status, 200);
  EXPECT_EQ(hint->response.value().status, 200);
  EXPECT_FALSE(reload_of_segment->response);

  service.answer_blocked_requests(TimePoint{6s});
  EXPECT_EQ(reload_of_segment->response.value().status, 503);
}

TEST_F(HlsServiceTest, RefusesInvalidRequests) {
  add_frames(35);
  EXPECT_EQ(request_playlist({{"_HLS_msn", "3"}})->response.value().status, 400);
  EXPECT_EQ(request_playlist({{"_HLS_msn", "-1"}})->response.value().status, 400);
  EXPECT_EQ(request_playlist({{"_HLS_part", "0"}})->response.value().status, 400);
  for (const char* name : {"part/4.m4s", "part/.m4s", "segment/1.m4s", "init/1.mp4", "x"}) {
    EXPECT_EQ(request_media(name)->response.value().status, 404) << name;
  }
}

TEST_F(HlsServiceTest, ASkipStartsADiscontinuityThatIsCountedAfterItsRemoval) {
  add_frames(45);
  add_frames(60, true);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"hls/init/1.mp4\""));
  add_frames(900);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
  EXPECT_EQ(request_media("segment/0.m4s")->response.value().status, 404);
}

TEST_F(HlsServiceTest, ATimestampWraparoundIsNoDiscontinuityButARestartIs) {
  audio_pts = pts = (std::int64_t{1} << 33) - ticks_per_second;
  add_frames(90);
  EXPECT_THAT(get_playlist(), Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
  audio_pts = pts = 0;
  add_frames(60);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXT-X-DISCONTINUITY\n"));
}

TEST_F(HlsServiceTest, AudioShortlyAfterTheFirstKeyframeIsInTheFirstSegment) {
  audio_pts = ticks_per_second / 2;
  add_frames(35);
  EXPECT_THAT(get_playlist(), HasSubstr("hls/segment/0.m4s"));
  EXPECT_THAT(get_media("init/0.mp4"), HasSubstr("mp4a"));
}

TEST_F(HlsServiceTest, LateAudioGetsANewInitializationSection) {
  has_audio = false;
  add_frames(70);
  has_audio = true;
  audio_pts = pts;
  add_frames(60);
  EXPECT_THAT(get_media("init/0.mp4"), Not(HasSubstr("mp4a")));
  EXPECT_THAT(get_media("init/1.mp4"), HasSubstr("mp4a"));
}

TEST_F(HlsServiceTest, NamesAnUnsupportedCodec) {
  builder.video_stream_type = 0x02;
  add_frames(60);
  const auto responder = request_playlist();
  service.answer_blocked_requests(TimePoint{25s});
  EXPECT_THAT(responder->response.value().body, HasSubstr("H.264 or HEVC"));
}

}  // namespace
}  // namespace fogrelay
