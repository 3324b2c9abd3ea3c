// Encoders feed an origin's TimelineSequencer, and packagers that start at different times.
#include "media/playback/cdn/ladder_service.h"

#include <gmock/gmock.h>

#include <sstream>

#include "roles/origin/timeline_sequencer.h"
#include "unit/media/containers/ts_builder.h"
#include "unit/media/playback/playlist_checker.h"
#include "unit/media/playback/recording_responder.h"

namespace fogrelay::playback {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr int frames_per_second = 25;
constexpr std::int64_t frame_ticks = 3600;
constexpr Duration start_wall_time = 1'800'000'000s;

struct Encoder {
  containers::TsBuilder builder;
  int lag_frame_count = 0;
  int scene_cut_interval = 1'000'000;  // In frames.
  std::int64_t pts_offset = 0;
  bool is_running = true;
  bool has_stopped = false;  // Since its last frame.
};

struct SegmentPosition {
  std::int64_t discontinuity_sequence = 0;
  std::string date;
  std::uint64_t dts = 0;
  bool operator==(const SegmentPosition&) const = default;
};

// Runs with the second rendition ahead of the first, and behind it.
class LadderServiceTest : public testing::TestWithParam<int> {
 protected:
  LadderServiceTest() {
    encoders.at(GetParam()).lag_frame_count = 7;
    start_packager();
  }

  // The packager gets only the later chunks.
  void start_packager() {
    packagers.emplace_back().set_renditions({{.id = {0}, .mean_rate = Bitrate::from_mbps(4)},
                                             {.id = {1}, .mean_rate = Bitrate::from_mbps(1)}});
  }

  void run_for(Duration duration) {
    for (auto count = duration * frames_per_second / 1s; count > 0; --count, ++frame_index) {
      for (const std::uint16_t track : {0, 1}) add_frame({track});
      for (LadderService& packager : packagers) packager.handle_timeout(get_time());
    }
  }

  void add_frame(TrackId track_id) {
    Encoder& encoder = encoders.at(track_id.value);
    encoder.has_stopped |= !encoder.is_running;
    if (!encoder.is_running) return;
    const int index = (frame_index - encoder.lag_frame_count) % loop_frame_count;
    const bool is_keyframe =
        index % keyframe_interval == 0 || index % encoder.scene_cut_interval == 0;
    const std::int64_t pts = (index * frame_ticks) + encoder.pts_offset;
    Bytes packets = encoder.builder.build_tables();
    for (auto audio_pts = (pts + 1919) / 1920 * 1920; audio_pts < pts + frame_ticks;
         audio_pts += 1920) {
      containers::append_bytes(packets, encoder.builder.build_audio(audio_pts));
    }
    containers::append_bytes(
        packets, encoder.builder.build_video(pts, is_keyframe ? containers::h264_keyframe
                                                              : containers::h264_predicted_slice));
    const bool follows_gap = std::exchange(encoder.has_stopped, false);
    const Duration wall_time = get_wall_time();
    origin.add_input(wall_time, track_id,
                     {.is_discontinuity = follows_gap || index == 0,
                      .keyframe_pts = is_keyframe ? std::optional<std::uint32_t>(pts & 0x7fff'ffff)
                                                  : std::nullopt});
    const PlayedChunk chunk{.payload = packets,
                            .random_access_offset = is_keyframe ? std::optional(0U) : std::nullopt,
                            .track_id = track_id};
    Duration clock_error{};
    for (LadderService& packager : packagers) {
      packager.add_periods(track_id, origin.list_periods(track_id));
      packager.add_chunk(get_time(), wall_time + (clock_error += 17ms),
                         OwnedChunk(chunk, follows_gap));
    }
  }

  void interrupt_encoders(Duration duration) {
    for (Encoder& encoder : encoders) encoder.is_running = false;
    run_for(duration);
    for (Encoder& encoder : encoders) encoder.is_running = true;
  }

  [[nodiscard]] TimePoint get_time() const { return TimePoint{frame_index * 40ms}; }

  [[nodiscard]] Duration get_wall_time() const {
    return start_wall_time + (frame_index * wall_frame_interval);
  }

  std::shared_ptr<RecordingResponder> request_resource(const std::string& path,
                                                       std::size_t packager_index = 0) {
    auto responder = std::make_shared<RecordingResponder>();
    packagers.at(packager_index).handle_media_request(get_time(), path, {}, responder);
    return responder;
  }
  std::string get_resource(const std::string& path, std::size_t packager_index = 0) {
    return request_resource(path, packager_index)->get_body();
  }

  // By media sequence number.
  std::map<std::int64_t, SegmentPosition> read_positions(const std::string& directory,
                                                         std::size_t packager_index = 0) {
    std::map<std::int64_t, SegmentPosition> positions;
    std::istringstream playlist(get_resource(directory + "media.m3u8", packager_index));
    std::int64_t number = 0;
    SegmentPosition position;
    for (std::string line; std::getline(playlist, line);) {
      const std::string value = line.substr(line.find(':') + 1);
      if (line.starts_with("#EXT-X-MEDIA-SEQUENCE")) number = std::stoll(value);
      if (line.starts_with("#EXT-X-DISCONTINUITY-"))
        position.discontinuity_sequence = std::stoll(value);
      if (line == "#EXT-X-DISCONTINUITY") ++position.discontinuity_sequence;
      if (line.starts_with("#EXT-X-PROGRAM-DATE-TIME")) position.date = value;
      if (line.starts_with('#')) continue;
      const std::string segment = get_resource(directory + line, packager_index);
      const ByteView box = to_byte_view(std::string_view{segment}.substr(segment.find("tfdt")));
      const std::uint64_t previous_dts =
          std::exchange(position.dts, read_big_endian<std::uint64_t>(&box[8]));
      EXPECT_GT(position.dts, previous_dts) << line;
      positions[number++] = position;
    }
    return positions;
  }

  void expect_aligned_renditions() {
    const auto first = read_positions("0/");
    int common_count = 0;
    for (const auto& [number, position] : read_positions("1/")) {
      if (!first.contains(number)) continue;
      EXPECT_EQ(position, first.at(number)) << "segment " << number;
      ++common_count;
    }
    EXPECT_GE(common_count, 2);
  }

  // Starts another packager. Once its playlists are full, they must equal those of the first.
  void expect_equal_packagers() {
    packagers.resize(1);
    start_packager();
    run_for(34s);
    for (const std::string directory : {"0/", "1/"}) {
      ASSERT_EQ(get_resource(directory + "media.m3u8", 1), get_resource(directory + "media.m3u8"));
      EXPECT_EQ(read_positions(directory, 1), read_positions(directory));
    }
  }

  origin::TimelineSequencer origin;
  std::deque<LadderService> packagers;
  std::array<Encoder, 2> encoders;
  int frame_index = 5 * frames_per_second + 3;
  int keyframe_interval = frames_per_second;
  Duration wall_frame_interval = 40ms;
  int loop_frame_count = 1'000'000;
};

INSTANTIATE_TEST_SUITE_P(LaggingTrack, LadderServiceTest, testing::Values(0, 1));

TEST_P(LadderServiceTest, ListsEachRenditionThatHasVideoAndReportsTheOthers) {
  EXPECT_FALSE(packagers[0].get_multivariant_playlist(""));
  encoders[1].is_running = false;
  run_for(5s);
  EXPECT_THAT(packagers[0].get_multivariant_playlist("").value(), Not(HasSubstr("1/media.m3u8")));
  encoders[1].is_running = true;
  run_for(8s);
  expect_aligned_renditions();
  EXPECT_THAT(packagers[0].get_multivariant_playlist("main/").value(),
              testing::ContainsRegex("INDEPENDENT-SEGMENTS\n.*BANDWIDTH=4000000,AVERAGE-BANDWIDTH="
                                     "[1-9].*FRAME-RATE=25.000.*\nmain/0/media.m3u8\n"
                                     ".*BANDWIDTH=1000000.*\nmain/1/media.m3u8\n"));
  EXPECT_THAT(get_resource("0/media.m3u8"), HasSubstr(R"(REPORT:URI="../1/media.m3u8",LAST-MSN=)"));
  EXPECT_THAT(get_resource("0/media.m3u8"), Not(HasSubstr("../0/")));
}

TEST_P(LadderServiceTest, ARenditionRejoinsAfterAnOutageWhileTheOtherIsUndisturbed) {
  run_for(4s);
  for (const Duration outage : {80ms, 600ms, 1520ms, 3000ms, 20000ms}) {
    PlaylistChecker checker;
    for (const bool is_running : {false, true}) {
      encoders[1].is_running = is_running;
      for (Duration time{}; time < (is_running ? 20s : outage); time += 200ms) {
        run_for(std::min<Duration>(outage, 200ms));
        checker.check_playlist(get_resource("0/media.m3u8"));
      }
    }
    EXPECT_THAT(get_resource("0/media.m3u8"), Not(HasSubstr("DISCONTINUITY\n")));
    run_for(16s);
    expect_aligned_renditions();
    EXPECT_THAT(checker.get_violations(), testing::IsEmpty());
  }
}

TEST_P(LadderServiceTest, AnEncoderRestartIsTheSameDiscontinuityInEveryRenditionAndPackager) {
  for (const int loop_seconds : {2, 9}) {
    loop_frame_count = loop_seconds * frames_per_second;
    run_for(30s);
    const std::int64_t sequence = read_positions("0/").rbegin()->second.discontinuity_sequence;
    expect_equal_packagers();
    expect_aligned_renditions();
    EXPECT_NEAR(read_positions("0/").rbegin()->second.discontinuity_sequence - sequence,
                34.0 / loop_seconds, 1);
  }
}

TEST_P(LadderServiceTest, EveryKeyframeIntervalGivesEqualPackagersAndConformingPlaylists) {
  for (const int interval : {1, 12, 48, 50, 51, 100, 250}) {
    SCOPED_TRACE(interval);
    keyframe_interval = interval;
    run_for(1s);
    expect_equal_packagers();
    expect_aligned_renditions();
    EXPECT_GE(read_positions("0/").size(), 6);
    PlaylistChecker checker;
    for (int round = 0; round < 60; ++round) {
      run_for(200ms);
      checker.check_playlist(get_resource("0/media.m3u8"));
    }
    for (const std::string& uri : checker.get_required_uris()) {
      EXPECT_EQ(request_resource("0/" + uri)->response.value().status, 200) << uri;
    }
    EXPECT_THAT(checker.get_violations(), testing::IsEmpty());
  }
}

TEST_P(LadderServiceTest, SceneCutsInOneRenditionChangeNoNumber) {
  keyframe_interval = 2 * frames_per_second;
  run_for(4s);
  encoders[0].scene_cut_interval = 17;
  run_for(60s);
  expect_aligned_renditions();
  EXPECT_NEAR(read_positions("0/").rbegin()->first, read_positions("1/").rbegin()->first, 1);
}

TEST_P(LadderServiceTest, DatesFollowTheOriginsClockWhateverTheTimestamps) {
  encoders[0].pts_offset = (std::int64_t{1} << 33) - (10 * containers::ticks_per_second);
  encoders[1].pts_offset = 1200 * containers::ticks_per_second;
  run_for(20s);
  const Duration wall_time = get_wall_time();
  for (const char* directory : {"0/", "1/"}) {
    EXPECT_THAT(read_positions(directory).rbegin()->second.date,
                testing::AllOf(testing::Gt(format_hls_date(wall_time - 5s)),
                               testing::Lt(format_hls_date(wall_time - 2s))));
    EXPECT_THAT(get_resource(std::string{directory} + "media.m3u8"),
                Not(HasSubstr("DISCONTINUITY\n")));
  }
}

TEST_P(LadderServiceTest, ADriftingEncoderClockIsCorrectedAtTheSameSegmentInEveryRendition) {
  wall_frame_interval = 41ms;  // 3 s of drift in 120 s.
  run_for(100s);
  const std::int64_t sequence = read_positions("0/").rbegin()->second.discontinuity_sequence;
  for (int round = 0; round < 14; ++round) {
    run_for(4s);
    expect_aligned_renditions();
  }
  const SegmentPosition position = read_positions("0/").rbegin()->second;
  EXPECT_EQ(position.discontinuity_sequence, sequence + 1);
  EXPECT_GT(position.date, format_hls_date(get_wall_time() - 5s));
}

TEST_P(LadderServiceTest, AnInterruptionOrANewLeaderIsOneDiscontinuityWithConsecutiveNumbers) {
  run_for(20s);
  for (const bool has_new_leader : {false, true}) {
    const auto [number, position] = *read_positions("0/").rbegin();
    interrupt_encoders(5s);
    if (has_new_leader) {
      origin = {};
      for (const std::uint16_t id : {0, 1}) origin.merge_cursor(*packagers[0].get_cursor({id}));
    }
    run_for(7s);
    const auto positions = read_positions("0/");
    EXPECT_EQ(positions.at(number), position);
    EXPECT_EQ(positions.rbegin()->second.discontinuity_sequence,
              position.discontinuity_sequence + 1);
    expect_equal_packagers();
    expect_aligned_renditions();
  }
}

TEST_P(LadderServiceTest, ALostTimelineReusesNoNumberOrTimestamp) {
  run_for(20s);
  const auto [old_number, old_position] = *read_positions("0/").rbegin();
  origin = {};
  packagers.clear();
  interrupt_encoders(1s);
  start_packager();
  run_for(6s);
  const auto [number, position] = *read_positions("0/").begin();
  EXPECT_GT(number, old_number);
  EXPECT_GT(position.discontinuity_sequence, old_position.discontinuity_sequence);
  EXPECT_GT(position.dts, old_position.dts);
}

TEST_P(LadderServiceTest, TheEndOfTheMatchEndsThePlaylistAndTheNextMatchHasNoneOfIt) {
  run_for(10s);
  const std::string playlist = get_resource("0/media.m3u8");
  const std::size_t hint_offset = playlist.rfind("part/");
  const auto hint = request_resource(
      "0/" + playlist.substr(hint_offset, playlist.find('"', hint_offset) - hint_offset));
  start_packager();
  for (LadderService& packager : packagers) packager.set_ended(get_time(), true);
  EXPECT_TRUE(hint->response);
  const std::string last_playlist = get_resource("0/media.m3u8");
  EXPECT_THAT(last_playlist, testing::AllOf(HasSubstr("#EXT-X-ENDLIST"), Not(HasSubstr("HINT"))));
  const std::int64_t last_number = read_positions("0/").rbegin()->first;
  run_for(10s);
  EXPECT_EQ(get_resource("0/media.m3u8"), last_playlist);
  EXPECT_EQ(request_resource("0/media.m3u8", 1)->response.value().status, 410);

  packagers[0].set_ended(get_time(), false);
  run_for(6s);
  EXPECT_GT(read_positions("0/").begin()->first, last_number + 3);
}

}  // namespace
}  // namespace fogrelay::playback
