// The origin publishes and ends an object only on evidence, and a missing one costs only itself.
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "media/cmaf/object_store.h"
#include "media/cmaf_gateway/cdn_forwarder.h"
#include "mock_packager.h"
#include "movie_boxes.h"

namespace fogrelay::cmaf_ingest {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration step_duration = 10ms;

struct SourceKind {
  std::string name;
  Layout layout{};
  bool streams_open_files = false;
  bool sends_modification_time = false;
};

void PrintTo(const SourceKind& kind, std::ostream* stream) { *stream << kind.name; }

const SourceKind numbered_files{"NumberedFiles", Layout::numbers};
const SourceKind dated_numbered_files{"DatedNumberedFiles", Layout::numbers, false, true};
const SourceKind numbered_streams{"NumberedStreams", Layout::numbers, true};
const SourceKind chunked_files{"ChunkedFiles", Layout::chunks};
const SourceKind dated_chunked_files{"DatedChunkedFiles", Layout::chunks, false, true};
const SourceKind chunked_streams{"ChunkedStreams", Layout::chunks, true};
const SourceKind timeline{"Timeline", Layout::timeline};
const SourceKind chunked_timeline{"ChunkedTimeline", Layout::chunked_timeline, true};
const SourceKind hls{"Hls", Layout::hls, false, true};
const SourceKind hls_parts{"HlsParts", Layout::hls_parts};

// After each record, the viewer's store may hold only bytes of one run, and ends no object early.
class SourceEvidenceTest : public testing::TestWithParam<SourceKind> {
 protected:
  SourceEvidenceTest() {
    server.streams_open_files = GetParam().streams_open_files;
    server.sends_modification_time = GetParam().sends_modification_time;
    runs.emplace_back(server, GetParam().layout, 0);
  }

  MockPackager& get_packager() { return runs.back(); }

  void start_origin(bool is_pushed = false) {
    has_gap = true;
    puller.emplace(server, parse_manifest_url("http://source" + get_packager().get_manifest_path()),
                   std::vector<PulledTrack>{{{}, Bitrate::from_mbps(1)}}, is_pushed,
                   std::bind_front(&SourceEvidenceTest::add_input, this), TimePoint{server.time});
  }

  void start_stream(bool is_pushed = false) {
    run_for(5s);
    start_origin(is_pushed);
    run_for(6s);
  }

  MockPackager& restart_packager(Duration downtime = 1500ms) {
    for (auto& [path, file] : server.files)
      file->is_interrupted |= std::exchange(file->is_open, false);
    is_packager_running = false;
    run_for(downtime);
    is_packager_running = true;
    return runs.emplace_back(server, GetParam().layout, runs.size());
  }

  // Gives both initialization segments the first run's bytes, and a movie header with this time.
  void write_creation_time(int time_s) {
    for (const std::string track : {"video", "audio"}) {
      server.write_file("/" + track + ".mp4", runs.front().get_initialization(track) +
                                                  fmt::format("mvhd{}...{:08}", '\0', time_s));
    }
  }

  // The store gets late input too, as that of `fogrelay fetch` does.
  void add_input(std::size_t /*track_index*/, const InputData& input) {
    if (input.is_damaged) damaged_seconds.insert(server.time / 1s);
    if (input.bytes.empty()) return;
    has_gap |= input.is_discontinuity;
    EXPECT_TRUE(store.add_chunk(
        {}, {.payload = input.bytes, .is_discontinuity = std::exchange(has_gap, false)}));
    ByteView bytes = input.bytes;
    const ObjectRecord record = read_object_record(bytes).value();
    if (record.kind == RecordKind::document) {
      for (const auto& [id, object] : store.get_objects()) check_object(object);
    } else if (record.has_checksum()) {
      media_size += record.body.size();
      check_object(store.get_objects().at(record.object_id));
    }
  }

  static std::string read_prefix(const cmaf::StoredObject& object) {
    std::string content;
    for (cmaf::ReadResult result;
         (result = object.read_bytes(content.size())).status == cmaf::ReadStatus::available;)
      content += to_string_view(result.bytes);
    return content;
  }

  // The run is the latest one with the stored initialization segment that has reset the store.
  void check_object(const cmaf::StoredObject& object) {
    const std::string content = read_prefix(object);
    const std::string& name = object.get_name();
    if (name.empty() || (content.empty() && !object.get_size())) return;
    const std::string track = name.substr(1, 5);
    const cmaf::StoredDocument* initialization = store.find_document("/" + track + ".mp4");
    const auto has_bytes = [&](const MockPackager& run) {
      std::string expected = run.get_segment(track, std::stoull(name.substr(7)));
      if (name.find(".m4s.") != std::string::npos) {
        const std::size_t index = std::stoull(name.substr(name.rfind('.') + 1));
        expected = expected.substr(index * MockPackager::part_size, MockPackager::part_size);
      }
      return (initialization == nullptr ||
              initialization->content.starts_with(run.get_initialization(track))) &&
             (object.get_size() ? expected == content
                                : allows_wrong_prefix || expected.starts_with(content));
    };
    if (std::none_of(runs.begin() + std::min(restart_count, runs.size() - 1), runs.end(),
                     has_bytes))
      wrong_names.insert(name);
  }

  void run_for(Duration duration) {
    for (const Duration end_time = server.time + duration; server.time < end_time;) {
      server.time += step_duration;
      if (is_packager_running) get_packager().write_files();
      if (!puller) continue;
      puller->set_time(TimePoint{server.time}, server.time);
      server.advance_transfers();
      puller->advance_downloads();
      if (const std::string problem = puller->describe_problem(); !problem.empty())
        problems.insert(problem);
    }
  }

  [[nodiscard]] std::string read_object(const std::string& path) const {
    const cmaf::StoredObject* object = store.find_object(path);
    return object != nullptr && object->get_size() ? read_prefix(*object) : "";
  }

  // From `first_number` to the last segment that has had time to arrive.
  std::vector<std::string> list_missing_segments(std::uint64_t first_number) {
    std::vector<std::string> paths;
    EXPECT_LT(first_number + 2, get_packager().get_number());
    for (std::uint64_t number = first_number; number + 2 < get_packager().get_number(); ++number) {
      for (const std::string track : {"video", "audio"}) {
        const std::string path = MockPackager::get_path(track, number);
        if (read_object(path) != get_packager().get_segment(track, number)) paths.push_back(path);
      }
    }
    return paths;
  }

  void TearDown() override { EXPECT_THAT(wrong_names, IsEmpty()); }

  MockServer server;
  std::deque<MockPackager> runs;
  bool is_packager_running = true;
  std::size_t restart_count = 0;
  cmaf::ObjectStore store{{}, [this] { ++restart_count; }};
  std::size_t media_size = 0;
  std::set<std::int64_t> damaged_seconds;
  bool has_gap = false;
  bool allows_wrong_prefix = false;  // Of an object that has not ended.
  std::set<std::string> wrong_names;
  std::set<std::string> problems;
  std::optional<SourcePuller> puller;
};

TEST_P(SourceEvidenceTest, PunctualSourceGetsNoEarlyRequestAndIsNotReported) {
  start_stream();
  run_for(20s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_THAT(server.absent_paths, IsEmpty());
  EXPECT_THAT(problems, IsEmpty());
}

TEST_P(SourceEvidenceTest, FileThatIsWrittenInPlaceEndsOnlyWithItsLastByte) {
  get_packager().writes_in_place = true;
  start_stream();
  for (const Duration lag : {200ms, 900ms, 2500ms}) {
    get_packager().lag = lag;
    run_for(8s);
  }
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
}

TEST_P(SourceEvidenceTest, RestartedPackagerReplacesItsOldFiles) {
  run_for(12s);  // The origin does not see the first files.
  start_stream();
  for (const Duration lag : {50ms, 700ms}) {
    restart_packager().lag = lag;
    run_for(lag < 500ms ? 16s : 32s);
    EXPECT_THAT(list_missing_segments(1), IsEmpty());
  }
  EXPECT_EQ(puller->get_restart_count(), 2U);
}

TEST_P(SourceEvidenceTest, RestartWithTheSameInitializationSegmentIsNoticed) {
  start_stream();
  restart_packager().initialization_seed = 0;
  get_packager().lag = 50ms;
  run_for(24s);
  EXPECT_THAT(list_missing_segments(1), IsEmpty());
}

TEST_P(SourceEvidenceTest, CachedTimeOfARequestInTheInitializationSegmentIsNoRestart) {
  run_for(5s);
  write_creation_time(0);
  start_origin();
  for (int count = 1; count <= 4; ++count) {
    run_for(5s);
    write_creation_time(count);
  }
  run_for(2s);
  EXPECT_EQ(puller->get_restart_count(), 0U);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_EQ(store.find_document("/video.mp4")->content, server.files["/video.mp4"]->content);
}

TEST_P(SourceEvidenceTest, NewCreationTimeAfterAnInterruptionIsARestart) {
  run_for(5s);
  write_creation_time(0);
  start_origin();
  run_for(6s);
  is_packager_running = false;
  run_for(2s);
  write_creation_time(1);
  run_for(2s);
  EXPECT_TRUE(store.find_document("/video.mp4")->content.ends_with('0'));
  is_packager_running = true;  // Its manifest shows no restart.
  run_for(4s);
  EXPECT_EQ(puller->get_restart_count(), 1U);
}

TEST_P(SourceEvidenceTest, OldInitializationSegmentIsNotPublishedBesideANewOne) {
  start_stream();
  restart_packager().tracks = {"video"};
  run_for(1500ms);
  ASSERT_EQ(store.find_document("/video.mp4")->content, get_packager().get_initialization("video"));
  EXPECT_EQ(store.find_document("/audio.mp4"), nullptr);
}

TEST_P(SourceEvidenceTest, RestartThatRepeatsTheAudioBytesLosesNoSegment) {
  start_stream();
  run_for(10s);
  restart_packager().audio_seed = 0;
  run_for(18s);
  EXPECT_THAT(list_missing_segments(1), IsEmpty());
}

TEST_P(SourceEvidenceTest, OriginThatStartsAmongOldFilesEndsNoneOfThem) {
  run_for(40s);
  restart_packager().lag = 300ms;
  allows_wrong_prefix = !GetParam().sends_modification_time;
  start_stream();
  run_for(20s);
  EXPECT_THAT(list_missing_segments(6), IsEmpty());
}

TEST_P(SourceEvidenceTest, RestartOfTheOriginWithThePackagerDoesNotPairTheRuns) {
  start_stream();
  puller.reset();
  restart_packager();
  run_for(12s);
  start_origin();
  run_for(12s);
  EXPECT_THAT(list_missing_segments(9), IsEmpty());
}

TEST_P(SourceEvidenceTest, MissingSegmentCostsOnlyItself) {
  get_packager().lost_paths = {"/video-8.m4s", "/audio-10.m4s", "/audio-11.m4s"};
  start_stream();
  get_packager().lag = 2500ms;
  run_for(24s);
  EXPECT_THAT(list_missing_segments(5),
              testing::UnorderedElementsAreArray(get_packager().lost_paths));
  EXPECT_THAT(problems, testing::Contains(HasSubstr("/video-8.m4s: HTTP status 404")));
}

TEST_P(SourceEvidenceTest, SegmentThatFailsForSecondsArrivesAfterItsSuccessor) {
  server.statuses["/video-7.m4s"] = 503;
  start_stream();
  run_for(8s);
  EXPECT_EQ(read_object("/video-8.m4s"), get_packager().get_segment("video", 8));
  server.statuses.clear();
  run_for(6s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
}

TEST_P(SourceEvidenceTest, PausedPackagerIsFollowedAgain) {
  start_stream();
  get_packager().lag = 40s;
  get_packager().lost_paths = {"/audio-12.m4s"};
  run_for(64s);
  EXPECT_THAT(list_missing_segments(5), testing::ElementsAre("/audio-12.m4s"));
}

TEST_P(SourceEvidenceTest, BacklogOfUploadsIsPassedOn) {
  server.streams_open_files = true;  // As a PushReceiver does.
  start_stream(/*is_pushed=*/true);
  is_packager_running = false;
  run_for(20s);
  is_packager_running = true;
  run_for(8s);
  EXPECT_THAT(list_missing_segments(1), IsEmpty());
}

TEST_P(SourceEvidenceTest, StalledAudioIsReported) {
  start_stream();
  get_packager().tracks = {"video"};
  run_for(14s);
  EXPECT_THAT(puller->describe_problem(), HasSubstr("audio"));
}

INSTANTIATE_TEST_SUITE_P(Sources, SourceEvidenceTest,
                         testing::Values(numbered_files, dated_numbered_files, numbered_streams,
                                         chunked_files, dated_chunked_files, chunked_streams,
                                         timeline, chunked_timeline, hls, hls_parts),
                         testing::PrintToStringParamName());

using ChunkedSourceTest = SourceEvidenceTest;

TEST_P(ChunkedSourceTest, ChunksPassAsTheyArriveAlthoughTheMpdStatesALaterTime) {
  get_packager().stated_start_time += 2500ms;
  start_stream();
  run_for(10s);
  for (int count = 0; count < 20; ++count) {
    run_for(MockPackager::part_duration);
    const std::uint64_t number = get_packager().get_number();
    const std::string path = MockPackager::get_path("video", number);
    if (!server.files.contains(path)) continue;
    ASSERT_NE(store.find_object(path), nullptr);
    EXPECT_GE(read_prefix(*store.find_object(path)).size() + MockPackager::part_size,
              server.files[path]->content.size());
  }
}

INSTANTIATE_TEST_SUITE_P(Sources, ChunkedSourceTest,
                         testing::Values(dated_chunked_files, chunked_streams),
                         testing::PrintToStringParamName());

using ListedSourceTest = SourceEvidenceTest;

TEST_P(ListedSourceTest, ShortSegmentLosesNoOther) {
  get_packager().part_counts = {{8, 2}, {9, 8}};
  start_stream();
  run_for(16s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_THAT(problems, IsEmpty());
}

TEST_P(ListedSourceTest, RestartThatOnlyTheListedSegmentsShowIsNoticed) {
  start_stream();
  run_for(10s);
  restart_packager().initialization_seed = 0;
  get_packager().stated_start_time = runs.front().stated_start_time;
  run_for(12s);
  EXPECT_THAT(list_missing_segments(1), IsEmpty());
}

TEST_P(ListedSourceTest, OlderManifestThatStaysAfterThePackagersEndIsNoRestart) {
  const std::string path = GetParam().layout >= Layout::hls ? "/video.m3u8" : "/live.mpd";
  start_stream();
  const std::shared_ptr<MockFile> older = server.files[path];
  run_for(1500ms);
  is_packager_running = false;
  server.files[path] = older;
  run_for(8s);
  EXPECT_EQ(restart_count, 0U);
}

TEST_P(ListedSourceTest, NewRunsFirstSegmentIsNotTakenForALostOne) {
  server.streams_open_files = true;
  start_stream(/*is_pushed=*/true);
  restart_packager().lost_paths = {"/video-1.m4s"};
  server.files.clear();
  run_for(11s);
  restart_packager().initialization_seed = 1;
  get_packager().edit_manifest = [this](std::string& text) {  // Its first manifest is late.
    if (server.time < get_packager().start_time + 2500ms) text = "invalid";
  };
  for (const Duration end_time = server.time + 2500ms; server.time < end_time;) {
    run_for(step_duration);
    ASSERT_EQ(read_object("/video-1.m4s"), "");
  }
}

TEST_P(ListedSourceTest, OlderManifestFromACacheIsIgnored) {
  const std::string path = GetParam().layout >= Layout::hls ? "/video.m3u8" : "/live.mpd";
  start_stream();
  const std::shared_ptr<MockFile> older = server.files[path];
  run_for(3100ms);
  const std::string newest = server.files[path]->content;
  is_packager_running = false;
  for (int count = 0; count < 4; ++count) {
    server.files[path] = older;
    run_for(1s);
    EXPECT_EQ(store.find_document(path)->content, newest);
    server.write_file(path, newest);
    run_for(300ms);
    EXPECT_TRUE(store.find_document(path)->is_current);
  }
  EXPECT_EQ(restart_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(Sources, ListedSourceTest,
                         testing::Values(timeline, chunked_timeline, hls, hls_parts),
                         testing::PrintToStringParamName());

using NumberedSourceTest = SourceEvidenceTest;

TEST_P(NumberedSourceTest, ClockThatTheMpdStatesIsFollowed) {
  get_packager().stated_start_time += 10s;
  get_packager().edit_manifest = [this](std::string& text) {
    text.insert(
        text.find("</MPD>"),
        fmt::format(R"(<UTCTiming schemeIdUri="urn:mpeg:dash:utc:direct:2014" value="{}"/>)",
                    format_time(server.time + 10s)));
  };
  start_stream();
  run_for(10s);
  EXPECT_THAT(list_missing_segments(7), IsEmpty());
}

TEST_P(NumberedSourceTest, AudioMayHaveTheIdOfTheVideo) {
  get_packager().edit_manifest = [](std::string& text) {
    boost::replace_all(text, R"(id="audio")", R"(id="video")");
  };
  start_stream();
  run_for(8s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
}

TEST_P(NumberedSourceTest, AbsoluteLocationIsDescribedForTheGateway) {
  get_packager().edit_manifest = [](std::string& text) {
    boost::replace_first(text, "<Period>", "<Location>//source/live.mpd</Location><Period>");
  };
  start_stream();
  EXPECT_EQ(store.get_source().absolute_url_prefix, "http://source");
  const cmaf_gateway::UrlRewrite rewrite{"http://source", "http://gateway"};
  EXPECT_THAT(rewrite.rewrite_urls(store.find_document("/live.mpd")->content),
              HasSubstr("<Location>http://gateway/live.mpd<"));
}

TEST_P(NumberedSourceTest, RepresentationThatIsListedLaterIsCarriedFromItsFirstUpload) {
  server.streams_open_files = true;
  get_packager().edit_manifest = [this](std::string& text) {
    if (get_packager().get_number() < 4) boost::replace_first(text, "\"audio\"", "\"image\"");
  };
  start_stream(/*is_pushed=*/true);
  EXPECT_THAT(list_missing_segments(1), IsEmpty());
}

TEST_P(NumberedSourceTest, FilesThatAppearWholeAreAwaitedAlthoughTheMpdStatesChunks) {
  get_packager().edit_manifest = [](std::string& text) {
    boost::replace_all(text, R"(availabilityTimeOffset="0")", R"(availabilityTimeOffset="1.96")");
  };
  start_stream();
  run_for(6s);
  EXPECT_EQ(puller->get_multiplexer().get_delivery_interval(), 2s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
}

TEST_P(NumberedSourceTest, MpdStaysValidAfterItsConstantPublishTimeStepsBack) {
  std::string publish_time = "2030-01-01T00:01:00Z";
  get_packager().edit_manifest = [&](std::string& text) {
    boost::replace_all(text, "publishTime=", fmt::format("publishTime=\"{}\" time=", publish_time));
  };
  start_stream();
  publish_time = "2030-01-01T00:00:00Z";
  run_for(60s);
  store = cmaf::ObjectStore{};
  run_for(5s);
  EXPECT_NE(store.find_document("/live.mpd"), nullptr);
}

TEST_P(NumberedSourceTest, LastSegmentOfTheLastPeriodEnds) {
  get_packager().edit_manifest = [](std::string& text) {
    boost::replace_all(text, "<Period>", R"(<Period duration="PT12S">)");
  };
  start_stream();
  run_for(4s);
  EXPECT_EQ(read_object("/video-6.m4s"), get_packager().get_segment("video", 6));
}

INSTANTIATE_TEST_SUITE_P(Sources, NumberedSourceTest, testing::Values(numbered_files),
                         testing::PrintToStringParamName());

using DatedSourceTest = SourceEvidenceTest;

TEST_P(DatedSourceTest, PreparedSegmentsMayBeOlderThanTheirInitializationSegment) {
  run_for(5s);
  is_packager_running = false;
  for (std::uint64_t number = 1; number <= 30; ++number) {
    for (const std::string track : {"video", "audio"}) {
      server
          .write_file(MockPackager::get_path(track, number),
                      get_packager().get_segment(track, number))
          .modification_time = server.time - 1h + (number * 100ms);
    }
  }
  start_origin();
  run_for(16s);
  for (std::uint64_t number = 4; number <= 8; ++number) {
    EXPECT_EQ(read_object(MockPackager::get_path("video", number)),
              get_packager().get_segment("video", number));
  }
}

TEST_P(DatedSourceTest, PackagerThatHangsAfterItsStartDoesNotReviveTheOldFiles) {
  run_for(60s);
  restart_packager();
  run_for(2500ms);
  is_packager_running = false;
  run_for(4s);
  start_origin();
  run_for(60s);
  for (std::uint64_t number = 3; number <= 30; ++number)
    EXPECT_EQ(read_object(MockPackager::get_path("video", number)), "");
}

INSTANTIATE_TEST_SUITE_P(Sources, DatedSourceTest,
                         testing::Values(dated_numbered_files, dated_chunked_files),
                         testing::PrintToStringParamName());

using PeriodTest = SourceEvidenceTest;

TEST_P(PeriodTest, PeriodWhoseMediaEndsEarlyIsNotReportedAfterItsEnd) {
  get_packager().edit_manifest = [](std::string& text) {
    boost::replace_first(text, "<Period>", R"(<Period duration="PT13S">)");
    boost::replace_first(text, "</Period>",
                         R"(</Period><Period><AdaptationSet contentType="video">)"
                         R"(<Representation/></AdaptationSet></Period>)");
  };
  start_stream();
  run_for(1100ms);
  is_packager_running = false;
  run_for(20s);
  problems.clear();
  server.absent_paths.clear();
  run_for(20s);
  EXPECT_EQ(read_object("/video-6.m4s"), get_packager().get_segment("video", 6));
  EXPECT_THAT(problems, IsEmpty());
  EXPECT_THAT(server.absent_paths, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sources, PeriodTest,
                         testing::Values(numbered_files, chunked_streams, timeline,
                                         chunked_timeline),
                         testing::PrintToStringParamName());

using PushedSourceTest = SourceEvidenceTest;

TEST_P(PushedSourceTest, LostUploadMarksTheInputAsDamaged) {
  start_stream(/*is_pushed=*/true);
  run_for(10s);
  EXPECT_THAT(damaged_seconds, IsEmpty());
  const std::string path = MockPackager::get_path("audio", get_packager().get_number() + 1);
  get_packager().lost_paths = {path, path + ".3"};
  run_for(15s);
  EXPECT_GE(damaged_seconds.size(), 3);
}

INSTANTIATE_TEST_SUITE_P(Sources, PushedSourceTest,
                         testing::Values(numbered_streams, chunked_streams, timeline, hls,
                                         hls_parts),
                         testing::PrintToStringParamName());

using MpdVersionTest = SourceEvidenceTest;

TEST_P(MpdVersionTest, StepOfThePackagersClockIsNoRestart) {
  Duration clock_error{};
  get_packager().edit_manifest = [&](std::string& text) {
    boost::replace_first(text, "publishTime=\"" + format_time(server.time),
                         "publishTime=\"" + format_time(server.time + clock_error));
  };
  start_stream();
  clock_error = -60s;
  run_for(20s);
  EXPECT_EQ(restart_count, 0);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  const cmaf::StoredDocument* document = store.find_document("/live.mpd");
  ASSERT_NE(document, nullptr);
  EXPECT_THAT(document->content, HasSubstr(format_time(server.time - 60s).substr(0, 17)));
}

TEST_P(MpdVersionTest, PeriodWhoseStartSlidesWithTheWindowIsOnePeriod) {
  get_packager().edit_manifest = [&](std::string& text) {
    const std::uint64_t count = std::max<std::uint64_t>(get_packager().get_number(), 5) - 5;
    boost::replace_first(text, "<Period>",
                         fmt::format(R"(<Period id="0" start="PT{}S">)", 2 * count));
    std::string attributes = fmt::format(R"(startNumber="{}" )", count + 1);
    if (GetParam().layout == Layout::timeline) {
      attributes += fmt::format(R"(presentationTimeOffset="{}" )", 2000 * count);
      for (std::uint64_t index = 0; index < count; ++index)
        boost::replace_all(text, R"(<SegmentTimeline><S d="2000"/>)", "<SegmentTimeline>");
      boost::replace_all(text, "<SegmentTimeline><S ",
                         fmt::format(R"(<SegmentTimeline><S t="{}" )", 2000 * count));
    }
    boost::replace_all(text, "<SegmentTemplate ", "<SegmentTemplate " + attributes);
  };
  start_stream();
  const std::size_t start_size = media_size;
  run_for(30s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_THAT(problems, IsEmpty());
  EXPECT_LE(media_size - start_size, 2 * 16 * get_packager().get_segment("video", 1).size());
}

INSTANTIATE_TEST_SUITE_P(Sources, MpdVersionTest,
                         testing::Values(numbered_files, chunked_streams, timeline),
                         testing::PrintToStringParamName());

// The second period starts at 20 s, and has the video segments from 101 on.
class SecondPeriodTest : public SourceEvidenceTest {
 protected:
  void add_period(Duration duration, const std::string& timeline_element) {
    get_packager().edit_manifest = [=](std::string& text) {
      boost::replace_first(
          text, "</Period>",
          fmt::format(R"(</Period><Period start="PT20S" duration="PT{}S">)"
                      R"(<AdaptationSet contentType="video"><Representation id="ad" bandwidth="1">)"
                      R"(<SegmentTemplate timescale="1000" duration="2000" startNumber="101" )"
                      R"(media="video-$Number$.m4s">{}</SegmentTemplate></Representation>)"
                      "</AdaptationSet></Period>",
                      duration / 1s, timeline_element));
    };
  }
  void write_segment(std::uint64_t number) {
    server.write_file(MockPackager::get_path("video", number),
                      get_packager().get_segment("video", number));
  }
  void run_until(Duration time) { run_for(get_packager().start_time + time - server.time); }
};

using PreparedPeriodTest = SecondPeriodTest;

TEST_P(PreparedPeriodTest, ListedSegmentsWaitForTheirTime) {
  for (std::uint64_t number = 101; number <= 115; ++number) write_segment(number);
  start_stream();
  add_period(30s, R"(<SegmentTimeline><S d="2000" r="14"/></SegmentTimeline>)");
  run_until(17s);
  EXPECT_EQ(read_object("/video-101.m4s"), "");
  EXPECT_EQ(store.get_source().renditions.at(0).representation_id, "video");
  run_until(21s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  is_packager_running = false;
  for (std::uint64_t number = 101; number <= 114; ++number) {
    run_for(2s);
    EXPECT_NE(read_object(MockPackager::get_path("video", number)), "") << number;
    EXPECT_EQ(read_object(MockPackager::get_path("video", number + 1)), "") << number;
  }
}

TEST_P(PreparedPeriodTest, OriginThatStartsInItContinuesAtThePresentTime) {
  for (std::uint64_t number = 101; number <= 115; ++number) write_segment(number);
  add_period(30s, R"(<SegmentTimeline><S d="2000" r="14"/></SegmentTimeline>)");
  run_until(21s);
  is_packager_running = false;
  run_until(31s);
  start_origin();
  run_until(37s);
  EXPECT_NE(read_object("/video-108.m4s"), "");
  EXPECT_EQ(read_object("/video-110.m4s"), "");
}

TEST_P(PreparedPeriodTest, TimelineThatIsAheadOfTheClockIsNotPrepared) {
  get_packager().stated_start_time += 30s;
  start_stream();
  run_until(21s);
  write_segment(101);
  add_period(30s, R"(<SegmentTimeline><S d="2000"/></SegmentTimeline>)");
  run_until(23s);
  EXPECT_NE(read_object("/video-101.m4s"), "");
}

INSTANTIATE_TEST_SUITE_P(Sources, PreparedPeriodTest, testing::Values(timeline),
                         testing::PrintToStringParamName());

using LatePeriodTest = SecondPeriodTest;

TEST_P(LatePeriodTest, PeriodOfOneSegmentFromALatePackagerIsCarried) {
  get_packager().lag = 3s;
  add_period(2s, "");
  start_stream();
  run_until(25s);
  write_segment(101);
  run_for(3s);
  EXPECT_NE(read_object("/video-101.m4s"), "");
}

INSTANTIATE_TEST_SUITE_P(Sources, LatePeriodTest, testing::Values(numbered_files),
                         testing::PrintToStringParamName());

using HlsSourceTest = SourceEvidenceTest;

TEST_P(HlsSourceTest, SessionIsKeptUntilTheSourceRefusesIt) {
  start_stream();
  const std::string text = server.files["/live.m3u8"]->content;
  puller.reset();
  for (int session = 0; session < 12; ++session) {
    server.write_file("/live.m3u8",
                      boost::replace_all_copy(text, ".m3u8", fmt::format(".m3u8?s={}", session)));
    if (!puller) start_origin();
    run_for(1s);
  }
  EXPECT_EQ(puller->get_restart_count(), 0U);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_THAT(store.find_document("/live.m3u8")->content, HasSubstr("?s=0"));
  server.statuses["/video.m3u8"] = 403;
  run_for(4s);
  EXPECT_THAT(store.find_document("/live.m3u8")->content, HasSubstr("?s=11"));
}

TEST_P(HlsSourceTest, SessionIsReplacedIfItsPlaylistStalls) {
  start_stream();
  boost::replace_all(server.files["/live.m3u8"]->content, ".m3u8", ".m3u8?pipeline=1");
  server.statuses["/video.m3u8"] = 503;
  run_for(9s);
  EXPECT_THAT(store.find_document("/live.m3u8")->content, HasSubstr("?pipeline=1"));
}

TEST_P(HlsSourceTest, DurationInTheInitializationSegmentIsNoRestart) {
  run_for(5s);
  server.write_file("/video.mp4", create_movie_boxes("time"));
  start_origin();
  run_for(6s);
  server.write_file("/video.mp4", create_movie_boxes("time", "1234"));
  run_for(4s);
  EXPECT_EQ(puller->get_restart_count(), 0U);
  EXPECT_EQ(store.find_document("/video.mp4")->content, create_movie_boxes("time", "1234"));
  server.write_file("/video.mp4", create_movie_boxes("next"));
  run_for(2s);
  EXPECT_EQ(puller->get_restart_count(), 1U);
  wrong_names.clear();  // check_object identifies a run by the mock's initialization segment.
}

TEST_P(HlsSourceTest, PlaylistsOnAnotherHostAreLeftToTheCdn) {
  run_for(1s);
  server.files["/live.m3u8"]->content +=
      "#EXT-X-STREAM-INF:BANDWIDTH=90000\nhttp://backup/video.m3u8\n"
      "#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"http://backup/text.m3u8\"\n";
  start_stream();
  run_for(8s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_THAT(problems, IsEmpty());
}

TEST_P(HlsSourceTest, TimeOfEachRequestInTheInitializationSegmentIsNoRestart) {
  run_for(5s);
  start_origin();
  for (int count = 0; count < 20; ++count) {
    server.write_file("/video.mp4", get_packager().get_initialization("video") +
                                        fmt::format("mvhd{}...{:08}", '\0', count));
    run_for(500ms);
  }
  EXPECT_EQ(puller->get_restart_count(), 0U);
  EXPECT_EQ(read_object("/video-6.m4s"), get_packager().get_segment("video", 6));
}

TEST_P(HlsSourceTest, SegmentIsServedUnderEachSignatureThatAPlaylistHad) {
  get_packager().edit_manifest = [this](std::string& text) {
    boost::replace_all(text, ".m4s", fmt::format(".m4s?number={}", get_packager().get_number()));
  };
  start_stream();
  for (const std::uint64_t number : {5, 6}) {
    EXPECT_EQ(read_object(fmt::format("/video-4.m4s?number={}", number)),
              get_packager().get_segment("video", 4));
  }
  EXPECT_EQ(store.find_object("/video-4.m4s?number=7"), nullptr);
}

TEST_P(HlsSourceTest, ViewerGetsPlaylistsOfFourHoursWithTheFirstSegment) {
  std::string history;
  for (int index = 0; index < 7200; ++index) {
    history += fmt::format("#EXT-X-PROGRAM-DATE-TIME:{}\n#EXTINF:2,\nhistory-{}.m4s\n",
                           format_time(index * 2s), index);
  }
  get_packager().edit_manifest = [&](std::string& text) {
    boost::replace_first(text, "#EXTINF", history + "#EXTINF");
  };
  start_stream();
  run_for(6s);
  store = cmaf::ObjectStore{};
  run_for(2s);
  for (const std::string path :
       {"/live.m3u8", "/video.m3u8", "/audio.m3u8", "/video.mp4", "/audio.mp4"}) {
    ASSERT_NE(store.find_document(path), nullptr) << path;
    EXPECT_TRUE(store.find_document(path)->content == server.files[path]->content) << path;
  }
}

TEST_P(HlsSourceTest, VariantsWithOtherSequenceNumbersHaveEqualSwitchPoints) {
  std::array<std::vector<std::uint32_t>, 2> switch_points;
  get_packager().edit_manifest = [](std::string& text) {
    boost::replace_first(text, "#EXT-X-MEDIA:TYPE=AUDIO,URI=\"audio.m3u8\"",
                         "#EXT-X-STREAM-INF:BANDWIDTH=1\naudio.m3u8");
    boost::replace_first(text, "#EXTINF", "#EXT-X-PROGRAM-DATE-TIME:2030-06-30T18:00:00Z\n#EXTINF");
    if (text.find("audio.mp4") != std::string::npos) text += "#EXT-X-MEDIA-SEQUENCE:1000\n";
  };
  run_for(5s);
  const PulledTrack high{{0}, Bitrate::from_mbps(1), 0};
  const PulledTrack low{{1}, Bitrate::from_mbps(1), 1};
  puller.emplace(
      server, parse_manifest_url("http://source/live.m3u8"), std::vector{high, low},
      /*is_pushed=*/false,
      [&](std::size_t index, const InputData& input) {
        if (input.switch_point) switch_points.at(index).push_back(*input.switch_point);
      },
      TimePoint{server.time});
  run_for(6s);
  EXPECT_EQ(switch_points[0].size(), 4U);
  EXPECT_EQ(switch_points[0], switch_points[1]);
}

INSTANTIATE_TEST_SUITE_P(Sources, HlsSourceTest, testing::Values(hls),
                         testing::PrintToStringParamName());

using HlsPartTest = SourceEvidenceTest;

TEST_P(HlsPartTest, SegmentWithMissingPartsIsCarriedWhole) {
  get_packager().lost_paths = {"/video-8.m4s.0", "/video-8.m4s.4"};
  start_stream();
  run_for(14s);
  EXPECT_THAT(list_missing_segments(5), IsEmpty());
  EXPECT_EQ(read_object("/video-8.m4s.5").size(), MockPackager::part_size);
}

INSTANTIATE_TEST_SUITE_P(Sources, HlsPartTest, testing::Values(hls_parts),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fogrelay::cmaf_ingest
