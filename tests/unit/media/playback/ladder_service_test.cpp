// Encoders feed an origin's TimelineSequencer, and packagers that start at different times.
#include "media/playback/cdn/ladder_service.h"

#include <gmock/gmock.h>

#include <regex>
#include <sstream>

#include "media/ingest/ts_scanner.h"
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
  std::size_t cue_padding_size = 0;
  std::vector<InputCue> cues;  // Of its last frame.
  ingest::TsScanner scanner{
      [this](const InputData& input) { std::ranges::copy(input.cues, std::back_inserter(cues)); }};
  // One audio stream for each, whose frames contain the code. Empty: one stream without a language.
  std::vector<std::string> languages;
  Bytes audio_frame = containers::adts_frame;  // Without `languages`.
  bool has_splice_stream = false;
  bool starts_break = false;  // These two apply to its next frame.
  bool ends_break = false;
  // The event ID and the type of each segmentation descriptor of a time_signal in its next frame.
  std::vector<std::pair<std::uint8_t, std::uint8_t>> segmentations;

  Bytes build_time_signal() {
    Bytes body{
        0, 0, 0xff, 0xff, 0xff, 6, 0x7f, 0, static_cast<std::uint8_t>(17 * segmentations.size())};
    for (const auto& [event_id, type] : std::exchange(segmentations, {})) {
      append_bytes(
          body, Bytes{2, 15, 'C', 'U', 'E', 'I', 0, 0, 0, event_id, 0x7f, 0xbf, 0, 0, type, 0, 0});
    }
    return builder.build_section(0x200, 0xfc, body);
  }

  Bytes build_tables_with_splice_stream() {
    Bytes packets = builder.build_tables(
        {0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0, 0x0f, 0xe1, 1, 0xf0, 0, 0x86, 0xe2, 0, 0xf0, 0});
    if (starts_break || ends_break) {
      const std::uint8_t flags = starts_break ? 0xdf : 0x5f;
      Bytes immediate_splice{0, 0, 0xff, 0xf0, 10, 5, 0, 0, 0, 1, 0x7f, flags, 0, 1, 0, 0, 0, 0};
      immediate_splice.resize(immediate_splice.size() + cue_padding_size);
      append_bytes(packets, builder.build_section(0x200, 0xfc, immediate_splice));
      starts_break = ends_break = false;
    }
    if (!segmentations.empty()) append_bytes(packets, build_time_signal());
    return packets;
  }

  Bytes build_tables() {
    if (has_splice_stream) return build_tables_with_splice_stream();
    if (languages.empty()) return builder.build_tables();
    Bytes body{0xe1, 0, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0};
    for (std::uint8_t pid = 0; const std::string& language : languages) {
      append_bytes(body, Bytes{0x0f, 0xe1, ++pid, 0xf0, 6, 0x0a, 4});
      append_bytes(body, to_byte_view(language + '\0'));
    }
    return builder.build_tables(body);
  }

  Bytes build_audio(std::int64_t pts) {
    if (languages.empty()) return builder.build_audio(pts, audio_frame);
    Bytes packets;
    builder.audio_pid = 0x100;
    for (const std::string& language : languages) {
      Bytes frame = containers::adts_frame;
      std::ranges::copy(language, frame.end() - 3);
      ++builder.audio_pid;
      append_bytes(packets, builder.build_audio(pts, frame));
    }
    return packets;
  }
};

// What the origin has published.
struct LoggedChunk {
  Duration wall_time;
  TrackId track_id;
  Bytes packets;
  bool is_keyframe = false;
  bool follows_gap = false;
  MatchId match;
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
    start_span(0);
    start_packager();
  }

  // The packager gets only the later chunks.
  void start_packager(std::uint32_t match_serial = 0) {
    packagers.emplace_back().set_renditions({{.id = {0}, .mean_rate = Bitrate::from_mbps(4)},
                                             {.id = {1}, .mean_rate = Bitrate::from_mbps(1)}});
    packagers.back().set_match({.serial = match_serial});
    std::erase_if(cue_readers,
                  [&](const auto& entry) { return entry.first.first + 1 >= packagers.size(); });
  }

  void add_record(TrackId track_id, IndexRecord record) {
    record.track_id = track_id;
    record.id = {++record_count};
    record.previous_id = stream_index.get_chain(track_id, record.kind).get_committed_id();
    record.first_sequence = {log.size() + 1};
    stream_index.add_record({std::move(record), {}});
  }

  // The origin applies a control.
  void start_span(std::uint32_t match_serial) {
    match.serial = match_serial;
    for (const std::uint16_t id : {0, 1})
      add_record({id}, {.predecessor = last_sequences[{id}], .match = match});
  }

  // The origin and all packagers apply a control. One that is isolated gets the index later.
  void set_match(std::uint32_t match_serial) {
    start_span(match_serial);
    for (std::size_t index = 0; index < packagers.size(); ++index) {
      packagers[index].set_match(match);
      if (index == isolated_index) continue;
      for (const std::uint16_t id : {0, 1}) deliver_timeline(index, {id});
      packagers[index].handle_timeout(get_time());
    }
  }

  void deliver_timeline(std::size_t packager_index, TrackId track_id) {
    packagers.at(packager_index).update_timeline(track_id, read_timeline(stream_index, track_id));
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
    Bytes packets = encoder.build_tables();
    for (auto audio_pts = (pts + audio_frame_ticks - 1) / audio_frame_ticks * audio_frame_ticks;
         audio_pts < pts + frame_ticks; audio_pts += audio_frame_ticks) {
      if (const std::optional<std::int64_t> stream_pts = map_audio_pts(audio_pts)) {
        containers::append_bytes(
            packets, encoder.build_audio(*stream_pts - (*stream_pts % audio_pts_resolution)));
      }
    }
    containers::append_bytes(
        packets, encoder.builder.build_video(pts, is_keyframe ? containers::h264_keyframe
                                                              : containers::h264_predicted_slice));
    const bool follows_gap = std::exchange(encoder.has_stopped, false);
    const Duration wall_time = get_wall_time();
    if (encoder.has_splice_stream) encoder.scanner.scan_packets(packets);
    for (IndexRecord& record : origin.add_input(
             wall_time, track_id,
             {.is_discontinuity = follows_gap || index == 0,
             .keyframe_pts = is_keyframe ? std::optional<std::uint32_t>(pts & 0x7fff'ffff)
                                         : std::nullopt,
             .cues = std::exchange(encoder.cues, {})})) {
      add_record(track_id, std::move(record));
    }
    log.push_back({wall_time, track_id, std::move(packets), is_keyframe,
                   follows_gap && are_gaps_skips, match});
    last_sequences[track_id] = {log.size()};
    for (std::size_t packager_index = 0; packager_index < packagers.size(); ++packager_index) {
      if (packager_index != isolated_index)
        deliver_chunk(packager_index, log.back(), log.back().follows_gap);
    }
  }

  void deliver_chunk(std::size_t packager_index, const LoggedChunk& chunk, bool follows_skip) {
    const PlayedChunk view{
        .sequence = {static_cast<std::uint64_t>(&chunk - log.data()) + 1},
        .payload = chunk.packets,
        .random_access_offset = chunk.is_keyframe ? std::optional(0U) : std::nullopt,
        .delay = get_wall_time() - chunk.wall_time,
        .track_id = chunk.track_id};
    const Duration clock_error = static_cast<int>(packager_index + 1) * 17ms;
    deliver_timeline(packager_index, chunk.track_id);
    packagers.at(packager_index)
        .add_chunk(get_time(), get_wall_time() + clock_error, OwnedChunk(view, follows_skip),
                   {chunk.match, cue_readers[{packager_index, chunk.track_id}].read_cues(
                                     stream_index, chunk.track_id, view.sequence, chunk.match)});
  }

  void restart_packager_in_break(Duration outage_duration) {
    encoders[0].has_splice_stream = true;
    run_for(4s);
    encoders[0].starts_break = true;
    run_for(30s);
    packagers.clear();
    run_for(outage_duration);
    start_packager();
    replay_log(0, 32s, /*has_loss=*/true);
  }

  std::string get_date_ranges(std::size_t packager_index) {
    std::istringstream playlist(get_resource("0/media.m3u8", packager_index));
    EXPECT_THAT(playlist.str(), HasSubstr("#EXTINF"));
    std::string tags;
    for (std::string line; std::getline(playlist, line);) {
      if (line.starts_with("#EXT-X-DATERANGE")) tags += line + "\n";
    }
    return tags;
  }

  // Delivers the chunks of the last `duration`. With `has_loss`, earlier ones are missing.
  void replay_log(std::size_t packager_index, Duration duration, bool has_loss = false) {
    std::set<TrackId> track_ids;
    for (const LoggedChunk& chunk : log) {
      if (chunk.wall_time < get_wall_time() - duration) continue;
      const bool is_first = track_ids.insert(chunk.track_id).second;
      deliver_chunk(packager_index, chunk, chunk.follows_gap || (is_first && has_loss));
    }
  }

  // The second packager gets no chunk for `duration`, and then all but those of `lost_duration`.
  void isolate_packager(Duration duration, Duration lost_duration = 0s) {
    isolated_index = 1;
    run_for(duration);
    isolated_index.reset();
    replay_log(1, duration - lost_duration, lost_duration > 0s);
  }

  // Returns the names that any packager lists, and that two packagers serve with different bytes.
  std::set<std::string> find_conflicting_names(const std::string& directory) {
    std::set<std::string> names;
    std::string text;
    for (std::size_t index = 0; index < packagers.size(); ++index) {
      text += get_resource(directory + "media.m3u8", index);
    }
    const std::regex pattern{R"((part|segment)/\w+\.m4s)"};
    for (std::sregex_iterator match{text.begin(), text.end(), pattern}, end; match != end;
         ++match) {
      std::set<std::string> contents;
      for (std::size_t index = 0; index < packagers.size(); ++index) {
        const auto responder = request_resource(directory + match->str(), index);
        if (responder->response && responder->response->status == 200)
          contents.insert(responder->get_body());
      }
      if (contents.size() > 1) names.insert(match->str());
    }
    return names;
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
  std::vector<LoggedChunk> log;  // The sequence numbers start at 1.
  StreamIndex stream_index;
  std::uint64_t record_count = 0;
  MatchId match;  // At the origin.
  std::map<TrackId, SequenceNumber> last_sequences;
  std::map<std::pair<std::size_t, TrackId>, IndexedCueReader> cue_readers;  // By packager.
  std::deque<LadderService> packagers;
  std::optional<std::size_t> isolated_index;
  std::array<Encoder, 2> encoders;
  int frame_index = 5 * frames_per_second + 3;
  int keyframe_interval = frames_per_second;
  Duration wall_frame_interval = 40ms;
  int loop_frame_count = 1'000'000;
  std::int64_t audio_frame_ticks = 1920;
  std::int64_t audio_pts_resolution = 1;
  // nullopt: the frame is lost.
  std::function<std::optional<std::int64_t>(std::int64_t)> map_audio_pts = std::identity{};
  bool are_gaps_skips = true;  // Otherwise the chunks are consecutive across an encoder's outage.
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
  set_match(1);
  EXPECT_TRUE(hint->response);
  const std::string last_playlist = get_resource("0/media.m3u8");
  EXPECT_THAT(last_playlist, testing::AllOf(HasSubstr("#EXT-X-ENDLIST"), Not(HasSubstr("HINT"))));
  const std::int64_t last_number = read_positions("0/").rbegin()->first;
  run_for(10s);
  EXPECT_EQ(get_resource("0/media.m3u8"), last_playlist);
  EXPECT_EQ(request_resource("0/media.m3u8", 1)->response.value().status, 404);
  EXPECT_EQ(packagers[1].get_unavailable_response().status, 410);

  set_match(2);
  run_for(6s);
  EXPECT_GT(read_positions("0/").begin()->first, last_number + 3);
}

TEST_P(LadderServiceTest, APackagerThatHasMissedTheBreakServesNothingFromBeforeTheStart) {
  run_for(10s);
  isolated_index = 0;
  run_for(1s);
  start_span(1);
  run_for(2s);
  const Duration start_time = get_wall_time();
  start_span(2);
  run_for(7s);
  packagers[0].set_match(match);
  replay_log(0, 10s);
  EXPECT_GT(read_positions("0/").begin()->second.date, format_hls_date(start_time - 300ms));
}

TEST_P(LadderServiceTest, ARestartedPackagerServesNothingFromBeforeTheStart) {
  // The packager can get the chunks before the controls.
  for (const bool has_controls : {true, false}) {
    run_for(25s);
    const Duration start_time = get_wall_time();
    start_span(match.serial + 2);
    run_for(7s);
    packagers.resize(1);
    start_packager(has_controls ? match.serial : 0);
    replay_log(1, 20s);
    EXPECT_THAT(read_positions("0/", 1).begin()->second.date,
                testing::AllOf(testing::Gt(format_hls_date(start_time - 300ms)),
                               testing::Lt(format_hls_date(start_time + 3s))));
  }
}

TEST_P(LadderServiceTest, AnOutageOfOnePackagerGivesNoNameOtherMedia) {
  start_packager();
  for (const Duration lost_duration : {0ms, 40ms, 600ms, 1520ms, 3000ms}) {
    run_for(20s + 120ms);
    isolate_packager(4s, lost_duration);
    run_for(5s);
    EXPECT_THAT(find_conflicting_names("0/video/"), testing::IsEmpty()) << lost_duration.count();
    EXPECT_EQ(read_positions("0/", 1).rbegin()->first, read_positions("0/").rbegin()->first);
  }
}

TEST_P(LadderServiceTest, PackagersThatEndAtDifferentFramesGiveNoNameOtherMedia) {
  start_packager();
  run_for(11s);
  for (LadderService& packager :
       packagers) {  // The tracks leave the catalog without an end record.
    packager.set_renditions({});
    packager.set_match({.serial = 1});
    run_for(400ms);
  }
  run_for(3s);
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
  const std::string playlist = get_resource("0/media.m3u8");
  const std::size_t offset = playlist.rfind("segment/");
  const std::string path = "0/" + playlist.substr(offset, playlist.find('\n', offset) - offset);
  EXPECT_EQ(request_resource(path)->response.value().status, 200);
}

TEST_P(LadderServiceTest, AudioDoesNotDependOnThePackagersStart) {
  for (const int resolution : {1, 90}) {
    audio_pts_resolution = resolution;
    for (const int frame_count : {1'000'000, 175}) {
      loop_frame_count = frame_count;
      run_for(3s);
      packagers.resize(1);
      start_packager();
      run_for(12s);
      EXPECT_GE(read_positions("0/", 1).size(), 3);
      EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty())
          << resolution << " " << frame_count;
    }
  }
}

TEST_P(LadderServiceTest, IrregularAudioDoesNotDependOnThePackagersStart) {
  const auto expect_equal_audio = [this](const char* description) {
    packagers.resize(1);
    run_for(37s);
    start_packager();
    replay_log(1, 32s, /*has_loss=*/true);
    run_for(2s);
    EXPECT_GE(read_positions("0/", 1).size(), 6);
    EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty()) << description;
  };
  for (const int ticks : {1921, 1919}) {
    audio_frame_ticks = ticks;
    expect_equal_audio("drift");
  }
  audio_frame_ticks = 1920;
  map_audio_pts = [](std::int64_t pts) { return pts + (pts * pts % 2699); };
  expect_equal_audio("jitter");
  map_audio_pts = [](std::int64_t pts) {
    return pts % 331 == 0 ? std::nullopt : std::optional(pts);
  };
  expect_equal_audio("loss");
  map_audio_pts = [](std::int64_t) { return std::nullopt; };
  expect_equal_audio("absence");
  map_audio_pts = [](std::int64_t pts) { return pts + 700; };
  expect_equal_audio("step");
}

TEST_P(LadderServiceTest, AudioWithItsOwnTimeBaseGivesNoNameOtherMedia) {
  std::int64_t skew = 600 * containers::ticks_per_second;
  map_audio_pts = [&](std::int64_t pts) {
    for (Encoder& encoder : encoders) encoder.audio_frame.back() = 1 + (pts / 1920 % 200);
    return pts + skew;
  };
  run_for(5s);
  skew += 96'000;  // Only the first packager keeps the offset from before this step.
  run_for(37s);
  start_packager();
  replay_log(1, 32s, /*has_loss=*/true);
  run_for(2s);
  EXPECT_GE(read_positions("0/", 1).size(), 6);
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
}

TEST_P(LadderServiceTest, SilenceOfAnUnknownSampleRateGivesNoNameOtherMedia) {
  for (Encoder& encoder : encoders) encoder.audio_frame[2] = 0x58;  // 24 kHz.
  audio_frame_ticks = 3840;
  run_for(10s);
  map_audio_pts = [](std::int64_t) { return std::nullopt; };
  run_for(37s);
  start_packager();
  replay_log(1, 32s, /*has_loss=*/true);
  run_for(2s);
  EXPECT_GE(read_positions("0/", 1).size(), 6);
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
}

TEST_P(LadderServiceTest, DriftingAudioDoesNotDependOnThePackagersStart) {
  audio_frame_ticks = 1921;
  run_for(10s);
  start_packager();
  run_for(10s);
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
}

TEST_P(LadderServiceTest, APackagerThatStartsNearAnInputLossGivesNoNameOtherMedia) {
  are_gaps_skips = false;
  for (const Duration outage : {200ms, 1000ms, 2520ms, 3400ms, 4600ms, 6200ms}) {
    for (const Duration history : {12s, 10s, 8s, 6s, 5s}) {
      packagers.resize(1);
      run_for(10s + 360ms);
      encoders[1].is_running = false;
      run_for(outage);
      encoders[1].is_running = true;
      run_for(7s);
      start_packager();
      replay_log(1, history, /*has_loss=*/true);
      run_for(2s);
      EXPECT_FALSE(read_positions("1/", 1).empty());
      EXPECT_THAT(find_conflicting_names("1/"), testing::IsEmpty())
          << outage / 1ms << " ms of outage, " << history / 1s << " s of history";
    }
  }
}

TEST_P(LadderServiceTest, ARequestIsHeldForAtMostTwelveSecondsWithoutACompleteSegment) {
  while (request_resource("0/media.m3u8")->response) run_for(40ms);
  const auto responder = request_resource("0/media.m3u8");
  interrupt_encoders(12s + 40ms);
  EXPECT_EQ(responder->response.value().status, 503);
}

TEST_P(LadderServiceTest, ThePlaylistsOfAnEarlierEncodersAudioTracksExistInEveryPackager) {
  run_for(8s);
  for (const char* directory : {"0/video/", "0/audio0/", "0/audio7/"}) {
    EXPECT_EQ(read_positions(directory).size(), read_positions("0/").size());
  }
  EXPECT_THAT(get_resource("0/media.m3u8"), Not(HasSubstr("audio")));
}

TEST_P(LadderServiceTest, APartBeforeMissingFramesIsWithinTheTarget) {
  are_gaps_skips = false;
  run_for(8s);
  PlaylistChecker checker;
  for (int round = 0; round < 25; ++round) {
    encoders[1].is_running = false;
    run_for(400ms);
    encoders[1].is_running = true;
    run_for(2640ms);
    checker.check_playlist(get_resource("1/media.m3u8"));
  }
  EXPECT_THAT(get_resource("1/media.m3u8"), HasSubstr("PART-TARGET=0.334"));
  EXPECT_THAT(checker.get_violations(), testing::IsEmpty());
}

TEST_P(LadderServiceTest, ARestartedPackagerListsThePreviousLeadersSegments) {
  run_for(20s);
  interrupt_encoders(1s);
  origin = {};
  for (const std::uint16_t id : {0, 1}) {
    origin.merge_cursor(*packagers[0].get_cursor({id}));
  }
  run_for(7s);
  start_packager();
  replay_log(1, 20s, /*has_loss=*/true);
  EXPECT_GE(read_positions("0/", 1).size(), 6);
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
}

TEST_P(LadderServiceTest, AnAudioPlaylistKeepsItsLanguageIfThePmtReordersThem) {
  encoders[0].languages = {"eng", "spa"};
  run_for(10s);
  const std::string playlist = packagers[0].get_multivariant_playlist("").value();
  const std::string video_playlist = get_resource("0/video/media.m3u8");
  interrupt_encoders(1s);
  encoders[0].languages = {"spa", "eng"};
  start_packager();
  run_for(8s);
  for (const std::string language : {"eng", "spa"}) {
    std::smatch match;
    const std::regex uri_pattern{"LANGUAGE=\"" + language + "\".*URI=\"(.*)media.m3u8"};
    ASSERT_TRUE(std::regex_search(playlist, match, uri_pattern));
    const std::string directory = match[1];
    EXPECT_THAT(video_playlist, HasSubstr("REPORT:URI=\"../../" + directory));
    for (const std::size_t index : {0, 1}) {
      std::istringstream lines(get_resource(directory + "media.m3u8", index));
      int segment_count = 0;
      for (std::string line; std::getline(lines, line);) {
        if (line.starts_with('#')) continue;
        EXPECT_THAT(get_resource(directory + line, index), HasSubstr(language + language)) << line;
        ++segment_count;
      }
      EXPECT_GE(segment_count, 2);
    }
    EXPECT_THAT(find_conflicting_names(directory), testing::IsEmpty());
  }
}

TEST_P(LadderServiceTest, ARestartedPackagerServesTheEndOfTheMatch) {
  run_for(20s + 400ms);
  set_match(1);
  run_for(5s);
  start_packager(1);
  replay_log(1, 32s);
  EXPECT_THAT(get_resource("0/media.m3u8", 1), HasSubstr("#EXT-X-ENDLIST"));
  EXPECT_EQ(read_positions("0/", 1), read_positions("0/"));
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
  EXPECT_EQ(read_positions("1/", 1), read_positions("1/"));

  start_packager(3);
  replay_log(2, 32s);
  EXPECT_EQ(request_resource("0/media.m3u8", 2)->response.value().status, 404);
}

TEST_P(LadderServiceTest, APackagerThatLagsAtTheEndOfTheMatchServesAllOfIt) {
  start_packager();
  run_for(11s);
  isolated_index = 1;
  run_for(5s + 400ms);
  set_match(1);
  run_for(2s);
  replay_log(1, 7s + 400ms);
  EXPECT_THAT(get_resource("0/media.m3u8", 1), HasSubstr("#EXT-X-ENDLIST"));
  EXPECT_EQ(read_positions("0/", 1), read_positions("0/"));
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
}

TEST_P(LadderServiceTest, OnlyARemovedTrackEndsWithoutItsOwnRecord) {
  run_for(10s);
  isolated_index = 0;
  packagers[0].set_match({.serial = 1});
  run_for(4s);
  EXPECT_THAT(get_resource("0/media.m3u8"), Not(HasSubstr("#EXT-X-ENDLIST")));
  packagers[0].set_renditions({{.id = {1}, .mean_rate = Bitrate::from_mbps(1)}});
  run_for(1s);
  EXPECT_THAT(get_resource("0/media.m3u8"), HasSubstr("#EXT-X-ENDLIST"));
}

TEST_P(LadderServiceTest, AudioThatDependsOnAPackagersLossHasOtherNames) {
  start_packager();
  run_for(10s);
  const std::int64_t lost_pts = (frame_index + 5) * frame_ticks / 1920 * 1920;
  map_audio_pts = [=](std::int64_t pts) {
    return pts == lost_pts ? std::nullopt : std::optional(pts);
  };
  isolate_packager(2s, 1s);
  run_for(8s);
  ASSERT_THAT(find_conflicting_names("0/video/"), testing::IsEmpty());
  EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
  EXPECT_EQ(read_positions("0/", 1).rbegin()->first, read_positions("0/").rbegin()->first);

  PlaylistChecker checker;
  for (int count = 0; count < 20; ++count) {
    checker.check_playlist(get_resource("0/media.m3u8", 1));
    run_for(1s);
    EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty());
  }
  EXPECT_THAT(checker.get_violations(), testing::IsEmpty());
  EXPECT_EQ(get_resource("0/media.m3u8", 1), get_resource("0/media.m3u8"));
}

TEST_P(LadderServiceTest, ALossBeforeADiscontinuityGivesNoNameOtherMedia) {
  are_gaps_skips = false;
  start_packager();
  for (const int interval : {25, 50}) {
    keyframe_interval = interval;
    for (Duration lost_duration = 400ms; lost_duration < 5s; lost_duration += 520ms) {
      run_for(14s + 360ms);
      isolated_index = 1;
      run_for(lost_duration);
      interrupt_encoders(1s);
      run_for(40ms);
      isolated_index.reset();
      replay_log(1, 40ms, /*has_loss=*/true);
      run_for(12s);
      EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty()) << lost_duration.count();
    }
  }
}

TEST_P(LadderServiceTest, PackagersWithTheSameLossServeEachOthersHintedParts) {
  start_packager();
  run_for(10s);
  interrupt_encoders(1s);
  run_for(5s);
  const std::string playlist = get_resource("0/media.m3u8");
  EXPECT_EQ(get_resource("0/media.m3u8", 1), playlist);
  std::smatch hint;
  ASSERT_TRUE(std::regex_search(playlist, hint, std::regex{R"(HINT.*(part/\d{19,}\.m4s))"}));
  const auto responder = request_resource("0/" + hint.str(1), 1);
  EXPECT_FALSE(responder->response);
  run_for(400ms);
  EXPECT_EQ(responder->response.value().status, 200);
  EXPECT_EQ(responder->get_body(), get_resource("0/" + hint.str(1)));
}

TEST_P(LadderServiceTest, TheTruncatedSegmentHasItsLastFrameOnlyIfTheOriginConfirmsIt) {
  start_packager();
  run_for(10s + 400ms);
  for (const std::size_t index : {0, 1}) {
    const PlayedChunk view{.sequence = {last_sequences[{0}].value + 5},
                           .frame_end_mask = index == 0 ? 0U : 1U << 5};
    packagers[index].add_chunk(get_time(), get_wall_time(), OwnedChunk(view, true), {match});
  }
  const auto read_last_duration = [this](std::size_t index) {
    const std::string playlist = get_resource("0/media.m3u8", index);
    return std::stod(playlist.substr(playlist.rfind("#EXTINF:") + std::strlen("#EXTINF:")));
  };
  EXPECT_NEAR(read_last_duration(1) - read_last_duration(0), 0.04, 0.001);
}

TEST_P(LadderServiceTest, ARestartedPackagerListsTheBreakInProgress) {
  encoders[0].has_splice_stream = true;
  run_for(4s);
  encoders[0].starts_break = true;
  // The cue is first in the part of the history that has no segments, and then before the history.
  for (const std::size_t index : {1, 2}) {
    run_for(25s);
    start_packager();
    replay_log(index, 32s, /*has_loss=*/true);
    ASSERT_THAT(get_date_ranges(0), HasSubstr("SCTE35-OUT"));
    EXPECT_EQ(get_date_ranges(index), get_date_ranges(0));
  }
  encoders[0].ends_break = true;
  run_for(10s);
  start_packager();
  replay_log(3, 32s, /*has_loss=*/true);
  ASSERT_THAT(get_date_ranges(0), HasSubstr("SCTE35-IN"));
  for (const std::size_t index : {1, 2, 3}) EXPECT_EQ(get_date_ranges(index), get_date_ranges(0));

  run_for(25s);
  start_packager();
  replay_log(4, 32s, /*has_loss=*/true);
  EXPECT_EQ(get_date_ranges(4), "");
}

TEST_P(LadderServiceTest, ARestartedPackagerRestoresEachOpenRange) {
  constexpr std::uint8_t break_start = 0x22;
  constexpr std::uint8_t advertisement_start = 0x30;
  constexpr std::uint8_t advertisement_end = 0x31;
  const auto restart_and_compare = [&] {
    packagers.resize(1);
    start_packager();
    replay_log(1, 32s, /*has_loss=*/true);
    EXPECT_EQ(get_date_ranges(1), get_date_ranges(0));
    return get_date_ranges(1);
  };
  encoders[0].has_splice_stream = true;
  run_for(4s);
  encoders[0].segmentations = {{2, break_start}, {3, advertisement_start}};
  run_for(4s);
  encoders[0].starts_break = true;  // Its event ID is 1.
  run_for(50s);                     // Both sections precede the replayed chunks.
  std::string tags = restart_and_compare();
  EXPECT_EQ(std::ranges::count(tags, '\n'), 3);
  EXPECT_THAT(tags, testing::AllOf(HasSubstr("ID=\"1-"), HasSubstr("ID=\"2-"), HasSubstr("ID=\"3-"),
                                   Not(HasSubstr("DURATION"))));

  encoders[0].segmentations = {{3, advertisement_end}};
  run_for(4s);
  EXPECT_THAT(get_date_ranges(1),
              testing::ContainsRegex("ID=\"3-[^\n]*,DURATION=54.000,SCTE35-IN"));
  EXPECT_EQ(get_date_ranges(1), get_date_ranges(0));
  run_for(50s);
  tags = restart_and_compare();
  EXPECT_EQ(std::ranges::count(tags, '\n'), 2);
  EXPECT_THAT(tags, testing::AllOf(HasSubstr("ID=\"1-"), HasSubstr("ID=\"2-")));
}

TEST_P(LadderServiceTest, APackagerThatSkipsASpliceInLeavesNoBreakOpen) {
  start_packager();
  encoders[0].has_splice_stream = true;
  run_for(4s);
  encoders[0].starts_break = true;
  run_for(4s);
  isolated_index = 1;
  run_for(4s);
  encoders[0].ends_break = true;
  isolate_packager(10s, 6s);
  run_for(40s);
  start_packager();
  replay_log(2, 32s, /*has_loss=*/true);
  for (const std::size_t index : {0, 1, 2}) EXPECT_EQ(get_date_ranges(index), "");
}

TEST_P(LadderServiceTest, TheOnlyPackagerKeepsABreakAcrossItsRestart) {
  restart_packager_in_break(10s);
  EXPECT_THAT(get_date_ranges(0), HasSubstr("SCTE35-OUT"));
}

// See journal/bugs/packager-outage-loses-splice-out.md.
TEST_P(LadderServiceTest, ABreakOutlastsALongOutageOfAllPackagers) {
  restart_packager_in_break(40s);
  EXPECT_THAT(get_date_ranges(0), HasSubstr("SCTE35-OUT"));
}

TEST_P(LadderServiceTest, ACueOfSeveralRecordsOutlastsARestart) {
  encoders[0].cue_padding_size = 1500;
  restart_packager_in_break(40s);
  EXPECT_THAT(get_date_ranges(0),
              testing::AllOf(HasSubstr("SCTE35-OUT"), HasSubstr(std::string(3000, '0'))));
}

// The second packager loses the chunks at the splice point.
TEST_P(LadderServiceTest, AKeyframeAtASplicePointStartsASegmentInEveryPackager) {
  keyframe_interval = 50;
  for (Encoder& encoder : encoders) {
    encoder.has_splice_stream = true;
    encoder.lag_frame_count = 0;
  }
  start_packager();
  run_for(8s);
  for (int distance = 5; distance < keyframe_interval; distance += 8) {
    while (frame_index % keyframe_interval != distance) run_for(40ms);
    const std::int64_t splice_frame_index = frame_index;
    for (Encoder& encoder : encoders) {
      encoder.scene_cut_interval = frame_index;
      (distance % 16 == 5 ? encoder.starts_break : encoder.ends_break) = true;
    }
    isolate_packager(400ms, GetParam() * 200ms + 40ms);
    run_for(8s);
    expect_aligned_renditions();
    std::vector<std::int64_t> frame_counts;
    const auto positions = read_positions("0/");
    for (auto next = std::next(positions.begin()); next != positions.end(); ++next)
      frame_counts.push_back(
          static_cast<std::int64_t>(next->second.dts - std::prev(next)->second.dts) / frame_ticks);
    const std::array<std::int64_t, 2> expected_counts{distance, (2 * keyframe_interval) - distance};
    EXPECT_FALSE(std::ranges::search(frame_counts, expected_counts).empty()) << splice_frame_index;
    EXPECT_THAT(find_conflicting_names("0/"), testing::IsEmpty()) << splice_frame_index;
  }
}

TEST_P(LadderServiceTest, TheNextMatchListsNoBreakOfThePreviousOne) {
  restart_packager_in_break(0s);
  set_match(2);
  run_for(8s);
  start_packager(2);
  replay_log(1, 32s, /*has_loss=*/true);
  for (const std::size_t index : {0, 1}) EXPECT_EQ(get_date_ranges(index), "");
}

// See journal/bugs/lagging-packager-ends-early-after-failover.md.
TEST_P(LadderServiceTest, ALaggingPackagerServesTheEndOfTheMatchAfterAFailover) {
  start_packager();
  run_for(10s);
  isolated_index = 1;
  run_for(5s);
  start_span(0);  // The new leader seals no chunk of the match.
  set_match(1);
  replay_log(1, 5s);
  ASSERT_THAT(get_resource("0/media.m3u8", 1), HasSubstr("#EXT-X-ENDLIST"));
  EXPECT_EQ(read_positions("0/", 1), read_positions("0/"));
}

}  // namespace
}  // namespace fogrelay::playback
