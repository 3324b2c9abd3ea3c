#include "media/playback/hls/hls_service.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "unit/media/containers/ts_builder.h"
#include "unit/media/playback/playlist_checker.h"
#include "unit/media/playback/recording_responder.h"

namespace fogrelay::playback {
namespace {

using testing::HasSubstr;
using testing::Not;

class HlsServiceTest : public testing::Test {
 protected:
  void add_frames(int frame_count, bool follows_skip = false) {
    for (int index = 0; index < frame_count; ++index, pts += frame_ticks) {
      const bool is_keyframe = frame_index++ % keyframe_interval == 0;
      Bytes packets = pmt_body.empty() ? builder.build_tables() : builder.build_tables(pmt_body);
      for (; has_audio && audio_pts <= pts; audio_pts += 1920) {
        containers::append_bytes(packets, builder.build_audio(audio_pts));
      }
      containers::append_bytes(
          packets,
          builder.build_video(pts, is_keyframe ? keyframe : containers::h264_predicted_slice));
      const PlayedChunk chunk{
          .payload = packets,
          .random_access_offset = is_keyframe ? std::optional(0U) : std::nullopt};
      source.add_chunk({}, 1800000000s, OwnedChunk(chunk, follows_skip && index == 0));
      service.answer_blocked_requests({});
      if (frame_index % 5 == 0) check_conformance();
    }
  }

  std::shared_ptr<RecordingResponder> request_playlist(
      std::map<std::string, std::string> query = {}) {
    auto responder = std::make_shared<RecordingResponder>();
    service.handle_playlist_request({}, {.path = "/stream.m3u8", .query = std::move(query)},
                                    responder);
    return responder;
  }
  std::shared_ptr<RecordingResponder> request_media(const std::string& name) {
    auto responder = std::make_shared<RecordingResponder>();
    service.handle_media_request({}, name, {}, responder);
    return responder;
  }
  std::string get_playlist() { return request_playlist()->response.value().body; }
  std::string get_media(const std::string& name) { return request_media(name)->get_body(); }

  // Checks each version of the playlist, and that what it has listed can be downloaded.
  void check_conformance() {
    if (!first_request || !first_request->response) {
      first_request = first_request ? first_request : request_playlist();
      return;
    }
    checker.check_playlist(get_playlist());
    for (const std::string& uri : checker.get_required_uris()) {
      ASSERT_EQ(request_media(uri.substr(4))->response.value().status, 200) << uri;
    }
  }
  void TearDown() override { EXPECT_THAT(checker.get_violations(), testing::IsEmpty()); }

  PlaylistChecker checker;
  std::shared_ptr<RecordingResponder> first_request;
  FrameSource source;
  HlsService service{source};
  containers::TsBuilder builder;
  std::int64_t frame_ticks = 3000;
  int keyframe_interval = 30;
  bool has_audio = true;
  Bytes keyframe = containers::h264_keyframe;
  Bytes pmt_body;
  int frame_index = 0;
  std::int64_t pts = 0;
  std::int64_t audio_pts = 0;
};

class HlsDurationTest : public HlsServiceTest,
                        public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(HlsDurationTest, PartsAndSegmentsRespectTheirTargets) {
  std::tie(frame_ticks, keyframe_interval) = GetParam();
  add_frames(static_cast<int>(40 * containers::ticks_per_second / frame_ticks));
  EXPECT_THAT(get_playlist(), Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
}

INSTANTIATE_TEST_SUITE_P(FrameTicksAndKeyframeIntervals, HlsDurationTest,
                         testing::Combine(testing::Values(1500, 1800, 3003, 3600, 3750, 11250,
                                                          18000),
                                          testing::Values(1, 7, 50, 250)));

TEST_F(HlsServiceTest, AWaitingViewerIsRefusedSoonOrRedirectedUntilAdmission) {
  service.set_admission_wait(AdmissionWait{.message = "Waiting."});
  const auto refused_request = request_playlist();
  service.answer_blocked_requests(TimePoint{3s});
  EXPECT_EQ(refused_request->response.value().status, 503);
  EXPECT_EQ(refused_request->get_body(), "Waiting.\n");

  const auto blocked_request = request_playlist();
  service.set_admission_wait(AdmissionWait{.overflow_url = "https://cdn.example/"});
  service.answer_blocked_requests({});
  for (const auto& request : {blocked_request, request_media("index.m3u8")}) {
    EXPECT_EQ(request->response.value().status, 307);
    EXPECT_THAT(request->response->headers,
                testing::Contains(testing::Pair("Location", "https://cdn.example/")));
  }
  service.set_admission_wait(std::nullopt);
  add_frames(45);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXTINF"));
}

TEST_F(HlsServiceTest, AClientThatReloadsTheMediaPlaylistIsNotRedirected) {
  add_frames(45);
  const std::string playlist = get_playlist();
  service.set_admission_wait(AdmissionWait{.overflow_url = "https://cdn.example/"});
  EXPECT_EQ(request_playlist()->get_body(), playlist);
}

TEST_F(HlsServiceTest, AnotherDeviceIsRedirectedWhileOneReloads) {
  add_frames(45);
  service.set_admission_wait(AdmissionWait{.overflow_url = "https://cdn.example/"});
  EXPECT_EQ(request_playlist()->response.value().status, 200);
  const auto request = std::make_shared<RecordingResponder>();
  service.handle_playlist_request({}, {.path = "/stream.m3u8", .client_address = {.ip = {1}}},
                                  request);
  EXPECT_EQ(request->response.value().status, 307);
}

TEST_F(HlsServiceTest, ANewClientOfAWaitingViewerDoesNotGetThePreviousMatch) {
  add_frames(45);
  service.set_admission_wait(AdmissionWait{.message = "Waiting."});
  const auto request = std::make_shared<RecordingResponder>();
  service.handle_playlist_request(TimePoint{30s}, {.path = "/stream.m3u8"}, request);
  service.answer_blocked_requests(TimePoint{33s});
  EXPECT_EQ(request->response.value().status, 503);
}

TEST_F(HlsServiceTest, ListsTheOriginTimeOfEachPart) {
  add_frames(35);  // All arrive at one time.
  EXPECT_THAT(get_playlist(),
              HasSubstr("\n#ORIGIN-TIMES-MS: 1800000000000 1800000000000 1800000000000\n"));
}

TEST_F(HlsServiceTest, NoSegmentHasMediaSequenceNumberZero) {
  add_frames(45);
  EXPECT_THAT(request_playlist({{"_HLS_msn", "0"}})->get_body(),
              HasSubstr("#EXT-X-MEDIA-SEQUENCE:1\n"));
}

TEST_F(HlsServiceTest, ALongerKeyframeIntervalIsSplitAtTheTargetDurationThatClientsKnow) {
  add_frames(90);
  keyframe_interval = 300;
  add_frames(900);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXT-X-TARGETDURATION:2\n"));
}

TEST_F(HlsServiceTest, ConformsWithDroppedFramesChangingIntervalsAndSkips) {
  std::mt19937 random(1);
  for (int round = 0; round < 400; ++round) {
    frame_ticks = 1500 * (1 + random() % 8);
    keyframe_interval = static_cast<int>(1 + random() % 100);
    add_frames(static_cast<int>(1 + random() % 20), round % 50 == 49);
  }
  EXPECT_THAT(get_playlist(), Not(HasSubstr("#EXT-X-DISCONTINUITY-SEQUENCE:0\n")));
}

// Section 3.1.2.
TEST_F(HlsServiceTest, BoxesAreThoseOfFragmentedMp4) {
  add_frames(35);
  const std::string initialization = get_media("init/0.mp4");
  const std::string part = get_media("part/1.m4s");
  const auto read_field = [](const std::string& bytes, const char* box_type, std::size_t offset) {
    return read_big_endian<std::uint32_t>(
        to_byte_view(bytes.substr(bytes.find(box_type) + offset, 4)).data());
  };
  EXPECT_THAT(initialization.substr(4, initialization.find("moov")),
              testing::AllOf(testing::StartsWith("ftyp"), HasSubstr("iso6")));
  EXPECT_THAT(initialization, testing::AllOf(HasSubstr("mvex"), Not(HasSubstr("mdat"))));
  EXPECT_EQ(read_field(initialization, "mvhd", 20), 0);         // The duration.
  EXPECT_EQ(read_field(initialization, "stsz", 12), 0);         // The sample count.
  EXPECT_EQ(read_field(part, "tfhd", 4) & 0x020001, 0x020000);  // Offsets are relative to moof.
  EXPECT_EQ(read_field(part, "tfdt", 12), containers::ticks_per_second + 30000);
}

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
  const auto reload = request_playlist({{"_HLS_msn", "2"}, {"_HLS_part", "0"}});
  const auto reload_past_last_part = request_playlist({{"_HLS_msn", "1"}, {"_HLS_part", "3"}});
  const auto reload_of_segment = request_playlist({{"_HLS_msn", "2"}});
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
  EXPECT_EQ(request_playlist({{"_HLS_msn", "4"}})->response.value().status, 400);
  EXPECT_EQ(request_playlist({{"_HLS_msn", "2"}, {"_HLS_part", "8"}})->response.value().status,
            400);
  EXPECT_FALSE(request_playlist({{"_HLS_msn", "2"}, {"_HLS_part", "7"}})->response);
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
  audio_pts = pts = (std::int64_t{1} << 33) - containers::ticks_per_second;
  add_frames(90);
  EXPECT_THAT(get_playlist(), Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
  audio_pts = pts = 0;
  add_frames(60);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXT-X-DISCONTINUITY\n"));
}

TEST_F(HlsServiceTest, AudioShortlyAfterTheFirstKeyframeIsInTheFirstSegment) {
  audio_pts = containers::ticks_per_second / 2;
  add_frames(35);
  EXPECT_THAT(get_playlist(), HasSubstr("hls/segment/0.m4s"));
  EXPECT_THAT(get_media("init/0.mp4"), HasSubstr("mp4a"));
}

TEST_F(HlsServiceTest, LateAudioNeedsNoDiscontinuity) {
  has_audio = false;
  add_frames(70);
  has_audio = true;
  audio_pts = pts;
  add_frames(60);
  EXPECT_THAT(get_media("init/0.mp4"), HasSubstr("mp4a"));
  EXPECT_THAT(get_playlist(), Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
}

const Bytes one_language_pmt = {0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x0f, 0xe1, 1, 0xf0, 0};
const Bytes two_language_pmt =
    containers::join_bytes({one_language_pmt, {0x0f, 0xe1, 2, 0xf0, 6, 0x0a, 4, 'd', 'e', 'u', 0}});

TEST_F(HlsServiceTest, OnlyANewClientGetsTheMultivariantPlaylistWhenALanguageIsAdded) {
  add_frames(60);
  pmt_body = two_language_pmt;
  add_frames(90);
  EXPECT_THAT(get_playlist(), HasSubstr("#EXTINF"));
  const auto responder = std::make_shared<RecordingResponder>();
  service.handle_playlist_request(TimePoint{10s}, {}, responder);
  EXPECT_THAT(responder->get_body(),
              HasSubstr("NAME=\"deu\",LANGUAGE=\"deu\",DEFAULT=NO,AUTOSELECT=YES,CHANNELS=\"2\","
                        "URI=\"hls/audio1/media.m3u8\"\n"));
  EXPECT_THAT(
      responder->get_body(),
      HasSubstr(
          "CODECS=\"avc1.42c00a,mp4a.40.2\",FRAME-RATE=30.000,RESOLUTION=64x48,AUDIO=\"audio\"\n"
          "hls/video/media.m3u8\n"));
}

TEST_F(HlsServiceTest, AudioDescriptionIsLabelled) {
  const Bytes by_audio_type{0x0a, 4, 'd', 'e', 'u', 3};
  const Bytes by_supplement{0x0a, 4, 'e', 'n', 'g', 0, 0x7f, 2, 6, 0x86};
  const Bytes clean_audio{0x0a, 4, 'f', 'r', 'a', 0, 0x7f, 2, 6, 0x8a};
  const std::string characteristic = R"(CHARACTERISTICS="public.accessibility.describes-video",)";
  add_frames(60);
  for (const auto& [descriptors, name] :
       std::map<Bytes, std::string>{{by_audio_type, "deu audio description"},
                                    {by_supplement, "eng audio description"},
                                    {clean_audio, "fra"}}) {
    pmt_body = containers::join_bytes(
        {one_language_pmt,
         {0x0f, 0xe1, 2, 0xf0, static_cast<std::uint8_t>(descriptors.size())},
         descriptors});
    add_frames(150);
    const auto responder = std::make_shared<RecordingResponder>();
    service.handle_entry_request(TimePoint{10s}, responder);
    EXPECT_THAT(
        responder->get_body(),
        HasSubstr(fmt::format(R"(NAME="{}",LANGUAGE="{:.3}",DEFAULT=NO,AUTOSELECT=YES,{}CHANNELS)",
                              name, name, name == "fra" ? "" : characteristic)));
  }
}

TEST_F(HlsServiceTest, TheRenditionOfARemovedLanguageContinues) {
  add_frames(60);
  EXPECT_EQ(request_media("audio1/media.m3u8")->response.value().status, 404);
  pmt_body = two_language_pmt;
  add_frames(90);
  pmt_body = one_language_pmt;
  PlaylistChecker rendition_checker;
  for (int round = 0; round < 40; ++round) {
    add_frames(10);
    rendition_checker.check_playlist(get_media("audio1/media.m3u8"));
    for (const std::string& uri : rendition_checker.get_required_uris()) {
      ASSERT_EQ(request_media("audio1/" + uri)->response.value().status, 200) << uri;
    }
  }
  EXPECT_THAT(rendition_checker.get_violations(), testing::IsEmpty());
  EXPECT_THAT(get_media("audio1/media.m3u8"), HasSubstr("\nsegment/17.m4s"));
}

TEST_F(HlsServiceTest, APauseOfTheInputCompletesTheSegment) {
  add_frames(45);
  source.handle_timeout(TimePoint{1s});
  EXPECT_THAT(get_playlist(), Not(HasSubstr("hls/segment/1.m4s")));
  source.handle_timeout(TimePoint{2s});
  EXPECT_THAT(get_playlist(), HasSubstr("#EXTINF:0.46667,\nhls/segment/1.m4s"));
}

TEST_F(HlsServiceTest, ThePartTargetFollowsALowFrameRate) {
  frame_ticks = containers::ticks_per_second;
  keyframe_interval = 4;
  add_frames(40);
  EXPECT_THAT(get_playlist(), HasSubstr("PART-TARGET=1.000"));
}

TEST_F(HlsServiceTest, NamesIntraRefresh) {
  const Bytes recovery_point = {0, 0, 1, 0x06, 0x06, 0x01, 0xc4, 0x80};
  keyframe = containers::join_bytes(
      {containers::h264_parameter_sets, recovery_point, containers::h264_predicted_slice});
  add_frames(60);
  EXPECT_THAT(source.describe_limits(), HasSubstr("intra refresh"));
}

TEST_F(HlsServiceTest, NamesAnUnsupportedCodec) {
  builder.video_stream_type = 0x02;
  has_audio = false;
  add_frames(60);
  const auto responder = request_playlist();
  service.answer_blocked_requests(TimePoint{25s});
  EXPECT_THAT(responder->response.value().body, HasSubstr("H.264 or HEVC"));
}

}  // namespace
}  // namespace fogrelay::playback
