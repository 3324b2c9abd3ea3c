// A viewer's store holds only what the source has served, through faults of the source.
#include <gmock/gmock.h>

#include "base/map_lookup.h"
#include "base/random.h"
#include "media/cmaf_gateway/object_response.h"
#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::cmaf_ingest {
namespace {

using cmaf::ReadStatus;
using cmaf_gateway::ResponseState;

constexpr Duration segment_duration = 2s;
constexpr Duration step_duration = 20ms;
constexpr std::size_t segment_size = 20'000;
constexpr std::uint64_t first_ad_number = 56;
constexpr std::uint64_t ad_segment_count = 5;

// Serves one video as chunked DASH, and as HLS without parts.
class MockSource final : public http_client::Requester {
 public:
  http_client::RequestId start_request(http_client::Request request) override {
    EXPECT_THAT(request.url, testing::StartsWith("http://source/"));
    transfers_[++last_id_] = {std::move(request)};
    return last_id_;
  }
  void cancel_request(http_client::RequestId id) override { transfers_.erase(id); }

  void advance_transfers() {
    for (auto entry = transfers_.begin(); entry != transfers_.end();)
      entry = advance_transfer(entry->second) ? transfers_.erase(entry) : std::next(entry);
  }

  // Of the segment in progress.
  [[nodiscard]] std::uint64_t get_number() const {
    return ((time - start_time) / segment_duration) + 1;
  }

  [[nodiscard]] std::string get_content(const std::string& path) const {
    if (path == "/live.mpd") return format_mpd();
    if (path == "/live.m3u8") return format_playlist();
    Bytes bytes(path == "/init.mp4" ? 700 : segment_size);
    Random{expand_test_seed(derive_object_id(path) + run_index)}.fill_bytes(bytes);
    return std::string{to_string_view(bytes)};
  }

  Duration time = 1000s;
  std::chrono::seconds start_time = 900s;
  std::uint64_t run_index = 0;  // Each run has other bytes.
  bool is_down = false;
  bool refuses_manifests = false;
  std::string base_url = "/";
  std::string ad_base_url;  // Empty: no advertisement.
  std::string further_adaptation_set;

 private:
  struct Transfer {
    http_client::Request request;
    std::string body;
    std::size_t position = 0;
  };

  bool advance_transfer(Transfer& transfer) const {
    const std::string path = http_client::parse_http_url(transfer.request.url)->get_path();
    const std::uint64_t number = path.ends_with(".m4s") ? std::stoull(path.substr(1)) : 0;
    unsigned status = number > get_number() ? 404 : 200;
    if (refuses_manifests && path.starts_with("/live.")) status = 503;
    if (is_down || (transfer.body.empty() &&
                    !transfer.request.handle_head(status, {{"transfer-encoding", "chunked"}}))) {
      transfer.request.handle_end(is_down ? "connection reset" : "");
      return true;
    }
    if (transfer.body.empty()) transfer.body = get_content(path);
    const std::size_t size =
        number == get_number()
            ? segment_size * ((time - start_time) % segment_duration) / segment_duration
            : transfer.body.size();
    const std::size_t start = std::exchange(transfer.position, size);
    transfer.request.handle_body(to_byte_view(transfer.body).subspan(start, size - start));
    if (size < transfer.body.size()) return false;
    transfer.request.handle_end("");
    return true;
  }

  [[nodiscard]] std::string format_period(std::uint64_t number, const std::string& url) const {
    return fmt::format(
        R"(<Period start="PT{}S"><BaseURL>{}</BaseURL><AdaptationSet contentType="video">)"
        R"(<SegmentTemplate duration="2" startNumber="{}" availabilityTimeOffset="1.9" )"
        R"(initialization="init.mp4" media="$Number$.m4s"/><Representation id="v" )"
        R"(bandwidth="80000"/></AdaptationSet>{}</Period>)",
        2 * (number - 1), url, number, further_adaptation_set);
  }

  [[nodiscard]] std::string format_mpd() const {
    std::string periods = format_period(1, base_url);
    if (!ad_base_url.empty()) {
      periods += format_period(first_ad_number, ad_base_url) +
                 format_period(first_ad_number + ad_segment_count, "/");
    }
    return fmt::format(
        R"(<MPD type="dynamic" availabilityStartTime="1970-01-01T00:{:02}:{:02}Z">{}</MPD>)",
        start_time.count() / 60, start_time.count() % 60, periods);
  }

  [[nodiscard]] std::string format_playlist() const {
    std::string text = fmt::format(
        "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-MAP:URI=\"init.mp4\"\n",
        get_number() - 6);
    for (std::uint64_t number = get_number() - 6; number < get_number(); ++number) {
      const bool is_ad = number >= first_ad_number && number < first_ad_number + ad_segment_count;
      text += fmt::format("#EXTINF:2,\n{}{}.m4s\n",
                          is_ad && !ad_base_url.empty() ? ad_base_url : base_url, number);
    }
    return text;
  }

  std::map<http_client::RequestId, Transfer> transfers_;
  http_client::RequestId last_id_ = 0;
};

struct NullStream final : http::HttpStream {
  bool write(http::SharedBytes /*block*/) override { return true; }
  void finish() override {}
  [[nodiscard]] bool is_open() const override { return true; }
};

struct NullResponder final : http::HttpResponder {
  void send(http::HttpResponse /*response*/) override {}
  std::shared_ptr<http::HttpStream> start_stream(http::HttpResponse /*head*/,
                                                 http::QueueLimits /*limits*/) override {
    return std::make_shared<NullStream>();
  }
};

// The parameter is the manifest's path.
class SourceFaultTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    start_origin();
    run_for(9s);
  }

  void start_origin() {
    has_gap = true;
    puller.emplace(source, parse_manifest_url("http://source" + GetParam()),
                   std::vector<PulledTrack>{{{}, Bitrate::from_mbps(1)}}, /*is_pushed=*/false,
                   std::bind_front(&SourceFaultTest::add_input, this), TimePoint{source.time});
  }

  void add_input(std::size_t /*track_index*/, const InputData& input) {
    segment_count += input.is_random_access ? 1 : 0;
    has_gap |= input.is_discontinuity || !is_viewer_connected;
    if (input.bytes.empty() || !is_viewer_connected) return;
    EXPECT_TRUE(store.add_chunk(
        TimePoint{source.time},
        {.payload = input.bytes, .is_discontinuity = std::exchange(has_gap, false)}));
  }

  void run_for(Duration duration) {
    for (const Duration end_time = source.time + duration; source.time < end_time;) {
      source.time += step_duration;
      puller->set_time(TimePoint{source.time}, source.time);
      source.advance_transfers();
      puller->advance_downloads();
      store.handle_timeout(TimePoint{source.time});
    }
  }

  void switch_packager() {
    source.is_down = true;
    run_for(100ms);
    source.is_down = false;
    ++source.run_index;
  }

  static std::string get_path(std::uint64_t number) { return fmt::format("/{}.m4s", number); }

  // The object if it is complete, and the document if it is current.
  [[nodiscard]] std::optional<std::string> read_content(const std::string& path) const {
    if (const cmaf::StoredDocument* document = store.find_document(path))
      return document->is_current ? std::optional{document->content} : std::nullopt;
    std::string content;
    for (const cmaf::StoredObject* object = store.find_object(path); object != nullptr;) {
      const cmaf::ReadResult result = object->read_bytes(content.size());
      if (result.status == ReadStatus::end) return content;
      if (result.status != ReadStatus::available) break;
      content += to_string_view(result.bytes);
    }
    return std::nullopt;
  }

  [[nodiscard]] bool equals_source(const std::string& path) const {
    return read_content(path) == source.get_content(path);
  }

  void expect_only_the_present_run() const {
    for (std::uint64_t number = 40; number < 70; ++number)
      EXPECT_TRUE(!read_content(get_path(number)) || equals_source(get_path(number))) << number;
  }

  MockSource source;
  std::optional<SourcePuller> puller;
  std::size_t restart_count = 0;
  cmaf::ObjectStore store{{}, [this] { ++restart_count; }};
  std::size_t segment_count = 0;
  bool has_gap = false;
  bool is_viewer_connected = true;
};

TEST_P(SourceFaultTest, ChangedInitializationSegmentIsFetchedAgain) {
  ASSERT_TRUE(equals_source("/init.mp4"));
  ++source.run_index;
  run_for(1200ms);
  EXPECT_TRUE(equals_source("/init.mp4"));
}

TEST_P(SourceFaultTest, RestartOfOriginAndPackagerDiscardsThePreviousRun) {
  ASSERT_TRUE(equals_source(get_path(source.get_number() - 2)));
  ++source.run_index;
  source.start_time += 4s;
  start_origin();
  run_for(500ms);
  expect_only_the_present_run();
  run_for(6s);
  EXPECT_TRUE(equals_source(get_path(source.get_number() - 2)));
  EXPECT_EQ(restart_count, 1U);
}

TEST_P(SourceFaultTest, RestartWithNumbersThatRecurLaterDiscardsThePreviousRun) {
  ++source.run_index;
  source.start_time += 16s;
  start_origin();
  run_for(500ms);
  expect_only_the_present_run();
}

TEST_P(SourceFaultTest, RestartOfTheOriginAloneKeepsTheObjects) {
  const std::string path = get_path(source.get_number() - 2);
  start_origin();
  run_for(4s);
  EXPECT_TRUE(equals_source(path));
  EXPECT_EQ(restart_count, 0U);
}

TEST_P(SourceFaultTest, ViewerThatMissesTheResetDiscardsThePreviousRun) {
  is_viewer_connected = false;
  ++source.run_index;
  source.start_time += 10s;
  run_for(3s);
  is_viewer_connected = true;
  run_for(2500ms);
  expect_only_the_present_run();
}

TEST_P(SourceFaultTest, ManifestThatFailsIsNotServedUntilItWorksAgain) {
  source.refuses_manifests = true;
  run_for(1s);
  EXPECT_TRUE(read_content(GetParam()));
  for (int count = 0; count < 4; ++count) {
    run_for(4500ms);
    EXPECT_FALSE(read_content(GetParam()));
  }
  source.refuses_manifests = false;
  run_for(1500ms);
  EXPECT_TRUE(equals_source(GetParam()));
}

TEST_P(SourceFaultTest, AdvertisementOnAnotherHostIsLeftToTheCdn) {
  source.ad_base_url = "http://advertiser/";
  segment_count = 0;
  for (int count = 0; count < 10; ++count) {
    run_for(segment_duration);
    EXPECT_TRUE(equals_source(GetParam()));
    EXPECT_EQ(puller->describe_problem(), "");
  }
  EXPECT_EQ(segment_count, 10U);
  EXPECT_TRUE(equals_source(get_path(first_ad_number - 1)));
  EXPECT_EQ(read_content(get_path(first_ad_number)), std::nullopt);
  EXPECT_TRUE(equals_source(get_path(first_ad_number + ad_segment_count)));
}

TEST_P(SourceFaultTest, SourceWithOnlyMediaOnAnotherHostIsReported) {
  source.base_url = "http://advertiser/";
  start_origin();
  run_for(2s);
  EXPECT_THAT(puller->describe_problem(), testing::HasSubstr("media on http://advertiser"));
  EXPECT_THAT(puller->describe_problem(), testing::Not(testing::HasSubstr("has stalled")));
  run_for(15s);
  EXPECT_THAT(puller->describe_problem(), testing::HasSubstr("has stalled"));
}

TEST_P(SourceFaultTest, OriginThatStartsDuringAnAdvertisementReportsNothing) {
  source.ad_base_url = "http://advertiser/";
  run_for(4s);
  start_origin();
  run_for(2s);
  EXPECT_EQ(puller->describe_problem(), "");
}

TEST_P(SourceFaultTest, OlderManifestAfterASilenceWithoutAGapKeepsTheObjects) {
  const auto send_manifest = [&](std::uint64_t sequence) {
    const Bytes body = cmaf::encode_document({"/other.m3u8", "text", {sequence}}, "");
    add_input(0, {.bytes = encode_record({RecordKind::document, derive_object_id("/other.m3u8"), 0,
                                          body, /*is_last=*/true})});
  };
  const std::string path = get_path(source.get_number() - 2);
  send_manifest(8);
  store.handle_timeout(TimePoint{source.time += 4s});
  send_manifest(7);
  EXPECT_TRUE(equals_source(path));
}

INSTANTIATE_TEST_SUITE_P(Formats, SourceFaultTest, testing::Values("/live.mpd", "/live.m3u8"));

using DashFaultTest = SourceFaultTest;

TEST_P(DashFaultTest, RetryWithTheSameBytesContinuesTheResponse) {
  const std::string path = get_path(source.get_number());
  const std::uint64_t version = store.find_object(path)->get_version();
  switch_packager();
  --source.run_index;
  run_for(2s);
  EXPECT_TRUE(equals_source(path));
  EXPECT_EQ(store.find_object(path)->get_version(), version);
}

TEST_P(DashFaultTest, RetryWithOtherBytesReplacesTheObjectAndAbortsItsResponse) {
  const std::string path = get_path(source.get_number());
  cmaf_gateway::ObjectResponse response;
  NullResponder responder;
  ASSERT_EQ(response.send_bytes({}, *store.find_object(path), responder), ResponseState::waiting);
  switch_packager();
  run_for(2s);
  EXPECT_TRUE(equals_source(path));
  EXPECT_EQ(response.send_bytes({}, *store.find_object(path), responder), ResponseState::missing);
}

TEST_P(DashFaultTest, SuffixOfAnotherVersionIsNotJoinedToAStoredPrefix) {
  const std::string path = get_path(source.get_number());
  const std::string prefix = source.get_content(path).substr(0, segment_size / 2);
  ++source.run_index;
  const std::string content = source.get_content(path);
  const ObjectRecord record{
      .object_id = derive_object_id(path), .body = to_byte_view(content), .is_last = true};
  ASSERT_EQ(store.find_object(path)->read_bytes(prefix.size() - 1).status, ReadStatus::available);
  add_input(0, {.bytes = encode_record(record.remove_prefix(prefix.size()))});
  EXPECT_EQ(read_content(path), std::nullopt);
}

TEST_P(DashFaultTest, SubtitleFileWithoutATemplateIsLeftToTheCdn) {
  source.further_adaptation_set =
      R"(<AdaptationSet mimeType="text/vtt"><Representation id="t"><BaseURL>t.vtt</BaseURL>)"
      "</Representation></AdaptationSet>";
  run_for(6s);
  EXPECT_TRUE(equals_source("/live.mpd"));
  EXPECT_EQ(puller->describe_problem(), "");
}

INSTANTIATE_TEST_SUITE_P(Formats, DashFaultTest, testing::Values("/live.mpd"));

}  // namespace
}  // namespace fogrelay::cmaf_ingest
