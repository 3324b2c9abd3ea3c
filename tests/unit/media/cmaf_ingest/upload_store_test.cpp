#include "media/cmaf_ingest/upload_store.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "drivers/posix/text_file.h"
#include "movie_boxes.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr const char* header_content = "sizeftyp";
constexpr std::size_t max_size = 200'000;

std::string format_mpd(int start_second) {
  return fmt::format(
      R"(<MPD type="dynamic" availabilityStartTime="2026-01-01T00:00:{:02}Z"><Period start="PT0S">)"
      R"(<AdaptationSet contentType="video"><SegmentTemplate duration="2" media="$Number$.m4s"/>)"
      R"(<Representation id="v" bandwidth="1"/></AdaptationSet></Period></MPD>)",
      start_second);
}

std::string format_playlist(int sequence) {
  return fmt::format(
      "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{0}\n#EXTINF:2,\n{0}.m4s\n",
      sequence);
}

class UploadStoreTest : public testing::Test {
 protected:
  ~UploadStoreTest() override { std::filesystem::remove_all(directory); }

  UploadStore::ObjectPointer add_upload(Duration time, const std::string& path,
                                        const std::string& content,
                                        UploadState state = UploadState::complete) {
    now = TimePoint{time};
    UploadStore::ObjectPointer object = store.start_upload(now, path);
    EXPECT_TRUE(store.append_bytes(now, *object, content));
    object->state = state;
    if (state == UploadState::complete) store.finish_upload(now, object);
    return object;
  }

  // "none" if the store lacks the object.
  std::string read_content(const std::string& path) {
    const UploadStore::ObjectPointer object = store.request_object(now, path);
    if (!object) return "none";
    object->is_read = true;
    return object->content;
  }

  void load_store() {
    files = HeaderDirectory{directory};
    store = UploadStore{now, files.read_uploads(), "/live.mpd", max_size};
  }

  void restart_origin() {
    files.write_uploads(store.list_stored_uploads());
    load_store();
  }

  [[nodiscard]] std::filesystem::path get_file_path(const std::string& path) const {
    return directory / fmt::format("{:016x}.header", derive_object_id(path));
  }

  const std::filesystem::path directory =
      testing::TempDir() + "uploads-" + std::to_string(getpid());
  TimePoint now;
  HeaderDirectory files{directory};
  UploadStore store{now, {}, "/live.mpd", max_size};
};

TEST_F(UploadStoreTest, RetryContinuesAStalledUploadWithTheSameBytes) {
  const auto first = add_upload(0s, "/1.m4s", "ab", UploadState::open);
  const auto retry = add_upload(1s, "/1.m4s", "a", UploadState::open);
  EXPECT_EQ(store.find_continuation(*first), nullptr);
  EXPECT_FALSE(store.has_conflicting_successor(*first));
  ASSERT_TRUE(store.append_bytes(now, *retry, "bc"));
  EXPECT_EQ(store.find_continuation(*first), retry);
  add_upload(2s, "/1.m4s", "axc", UploadState::open);
  EXPECT_EQ(store.find_continuation(*first), nullptr);
  EXPECT_TRUE(store.has_conflicting_successor(*first));
}

TEST_F(UploadStoreTest, CompleteUploadContinuesAnInterruptedDuplicate) {
  const auto first = add_upload(0s, "/1.m4s", "abc");
  EXPECT_EQ(store.find_continuation(*add_upload(1s, "/1.m4s", "", UploadState::failed)), first);
  EXPECT_EQ(store.find_continuation(*add_upload(2s, "/1.m4s", "a", UploadState::open)), first);
  EXPECT_EQ(store.find_continuation(*add_upload(3s, "/1.m4s", "x", UploadState::failed)), nullptr);
  EXPECT_EQ(store.find_continuation(*add_upload(4s, "/1.m4s", "", UploadState::open)), nullptr);
}

TEST_F(UploadStoreTest, ReconnectionKeepsTheSegmentsOfOtherTracks) {
  add_upload(0s, "/video/1.m4s", "video");
  EXPECT_EQ(read_content("/video/1.m4s"), "video");
  add_upload(10ms, "/audio/1.m4s", "audio 1");
  add_upload(2s, "/audio/2.m4s", "audio 2");
  add_upload(4s, "/audio/3.m4s", "a", UploadState::open);
  add_upload(4100ms, "/video/init.mp4", header_content);
  add_upload(4200ms, "/video/1.m4s", "video");
  EXPECT_EQ(read_content("/audio/1.m4s"), "audio 1");
  EXPECT_EQ(read_content("/audio/2.m4s"), "audio 2");
  EXPECT_EQ(read_content("/audio/3.m4s"), "a");
}

TEST_F(UploadStoreTest, RecurringNameWithOtherBytesRemovesThePreviousRun) {
  add_upload(0s, "/video/1.m4s", "video");
  EXPECT_EQ(read_content("/video/1.m4s"), "video");
  add_upload(10ms, "/audio/1.m4s", "audio");
  add_upload(2s, "/video/2.m4s", "video");
  add_upload(5s, "/video/init.mp4", header_content);
  add_upload(6s, "/video/1.m4s", "other", UploadState::open);
  EXPECT_EQ(read_content("/video/1.m4s"), "other");
  EXPECT_EQ(read_content("/audio/1.m4s"), "none");
  EXPECT_EQ(read_content("/video/2.m4s"), "none");
}

TEST_F(UploadStoreTest, DurationInTheInitializationSegmentIsNoRestart) {
  for (const std::string duration : {"1234", "12345678"}) {
    add_upload(0s, "/init.mp4", create_movie_boxes("time"));
    add_upload(2s, "/live.mpd", format_mpd(0));
    add_upload(4s, "/2.m4s", "last");
    const std::string finalized = create_movie_boxes("time", duration);
    const UploadStore::ObjectPointer upload = store.start_upload(now, "/init.mp4");
    for (const char& byte : finalized) ASSERT_TRUE(store.append_bytes(now, *upload, {&byte, 1}));
    store.finish_upload(now, upload);
    EXPECT_EQ(read_content("/2.m4s"), "last");
    EXPECT_EQ(read_content("/init.mp4"), finalized);
    add_upload(5s, "/live.mpd", format_mpd(0));
    add_upload(6s, "/init.mp4", create_movie_boxes("time"));
    EXPECT_EQ(read_content("/2.m4s"), "none");
  }
}

TEST_F(UploadStoreTest, DurationWithAnotherCreationTimeIsARestart) {
  add_upload(0s, "/init.mp4", create_movie_boxes("time"));
  add_upload(2s, "/live.mpd", format_mpd(0));
  add_upload(4s, "/2.m4s", "last");
  add_upload(6s, "/init.mp4", create_movie_boxes("next", "1234"));
  EXPECT_EQ(read_content("/2.m4s"), "none");
}

TEST_F(UploadStoreTest, NewAvailabilityStartTimeRemovesOnlyThePreviousRun) {
  add_upload(0s, "/init.mp4", header_content);
  add_upload(8s, "/live.mpd", format_mpd(0));
  add_upload(9s, "/5.m4s", "old");
  add_upload(12s, "/init.mp4", header_content);
  add_upload(14s, "/1.m4s", "new");
  add_upload(14s, "/live.mpd", format_mpd(12));
  EXPECT_EQ(read_content("/5.m4s"), "none");
  EXPECT_EQ(read_content("/1.m4s"), "new");
  EXPECT_EQ(read_content("/init.mp4"), header_content);
}

TEST_F(UploadStoreTest, AvailabilityStartTimeThatVariesByAMillisecondRemovesNothing) {
  add_upload(0s, "/init.mp4", header_content);
  add_upload(2s, "/live.mpd", format_mpd(0));
  add_upload(4s, "/2.m4s", "video");
  std::string mpd = format_mpd(0);
  add_upload(4s, "/live.mpd", mpd.insert(mpd.find("Z\""), ".001"));
  EXPECT_EQ(read_content("/2.m4s"), "video");
  EXPECT_EQ(read_content("/init.mp4"), header_content);
}

TEST_F(UploadStoreTest, MpdBeforeTheHeadersRemovesThePreviousRunAndStays) {
  add_upload(0s, "/init.mp4", header_content);
  add_upload(1s, "/live.mpd", format_mpd(0));
  add_upload(9s, "/5.m4s", "old");
  add_upload(12s, "/live.mpd", format_mpd(12));
  EXPECT_EQ(read_content("/5.m4s"), "none");
  EXPECT_EQ(read_content("/init.mp4"), "none");
  add_upload(12s, "/init.mp4", "sizeftyp new");
  EXPECT_EQ(read_content("/live.mpd"), format_mpd(12));
}

TEST_F(UploadStoreTest, ChangedHeaderRemovesThePreviousRunEvenIfItsUploadFails) {
  add_upload(0s, "/init.mp4", "sizeftyp old");
  add_upload(2s, "/1.m4s", "old");
  add_upload(2s, "/video.m3u8", format_playlist(1));
  add_upload(5s, "/init.mp4", "sizeftyp n", UploadState::failed);
  for (const char* path : {"/init.mp4", "/1.m4s", "/video.m3u8"})
    EXPECT_EQ(read_content(path), "none") << path;
}

TEST_F(UploadStoreTest, PlaylistThatGoesBackAfterTheHeadersRemovesThePreviousRun) {
  add_upload(0s, "/init.mp4", header_content);
  add_upload(10s, "/5.m4s", "old");
  add_upload(10s, "/video.m3u8", format_playlist(5));
  add_upload(10s, "/audio.m3u8", format_playlist(5));
  add_upload(12s, "/init.mp4", header_content);
  add_upload(14s, "/1.m4s", "new");
  add_upload(14s, "/video.m3u8", format_playlist(1));
  EXPECT_EQ(read_content("/5.m4s"), "none");
  EXPECT_EQ(read_content("/audio.m3u8"), "none");
  EXPECT_EQ(read_content("/1.m4s"), "new");
}

TEST_F(UploadStoreTest, DelayedPlaylistReplacesNoLaterOne) {
  const auto delayed = add_upload(0s, "/video.m3u8", format_playlist(4), UploadState::open);
  add_upload(6s, "/video.m3u8", format_playlist(5));
  store.finish_upload(now, delayed);
  EXPECT_EQ(read_content("/video.m3u8"), format_playlist(5));
}

TEST_F(UploadStoreTest, DeletedSegmentStaysUntilItIsRead) {
  add_upload(0s, "/1.m4s", "video");
  store.remove_object("/1.m4s");
  EXPECT_EQ(read_content("/1.m4s"), "video");
  store.remove_object("/1.m4s");
  EXPECT_EQ(read_content("/1.m4s"), "none");
}

TEST_F(UploadStoreTest, OnlyHeadersAndRequestedObjectsOutlastTheRetention) {
  add_upload(0s, "/init.webm", "\x1a\x45\xdf\xa3 webm");
  add_upload(0s, "/init.vtt", "WEBVTT");
  add_upload(0s, "/old.m3u8", format_playlist(1));
  now = TimePoint{50s};
  EXPECT_EQ(read_content("/init.vtt"), "WEBVTT");
  add_upload(61s, "/30.m4s", "video");
  EXPECT_EQ(read_content("/old.m3u8"), "none");
  EXPECT_EQ(read_content("/init.vtt"), "WEBVTT");
  restart_origin();
  EXPECT_NE(read_content("/init.webm"), "none");
}

TEST_F(UploadStoreTest, FurtherHeadersEvictNoneThatIsInUse) {
  add_upload(0s, "/init.mp4", header_content);
  EXPECT_EQ(read_content("/init.mp4"), header_content);
  for (int index = 0; index < 300; ++index)
    add_upload(1s + (index * 1ms), fmt::format("/ad-{}.mp4", index), header_content);
  EXPECT_EQ(read_content("/init.mp4"), header_content);
  EXPECT_EQ(read_content("/ad-0.mp4"), "none");
  EXPECT_EQ(store.list_stored_uploads().headers.size(), 256U);
}

TEST_F(UploadStoreTest, MemoryLimitCountsOpenUploadsAndPlaylistsAndEvictsOnlyReadSegments) {
  const std::string block(max_size / 4, 'x');
  add_upload(0s, "/1.m4s", block);
  add_upload(0s, "/video.m3u8", block);
  const auto open = add_upload(10s, "/2.m4s", block, UploadState::open);
  EXPECT_FALSE(store.append_bytes(now, *open, block));
  EXPECT_EQ(read_content("/1.m4s"), block);
  EXPECT_TRUE(store.append_bytes(now + 10s, *open, block));
  EXPECT_EQ(read_content("/1.m4s"), "none");
}

TEST_F(UploadStoreTest, RestartKeepsTheHeadersOfARunWithoutAnMpdSoFar) {
  add_upload(0s, "/init.mp4", header_content);
  add_upload(2s, "/live.mpd", format_mpd(0));
  add_upload(10s, "/init.mp4", header_content);
  restart_origin();
  add_upload(16s, "/live.mpd", format_mpd(10));
  EXPECT_EQ(read_content("/init.mp4"), header_content);
  restart_origin();
  add_upload(30s, "/live.mpd", format_mpd(20));
  EXPECT_EQ(read_content("/init.mp4"), "none");
}

TEST_F(UploadStoreTest, RestartRemovesTheHeadersOnlyIfThePlaylistHasGoneBack) {
  add_upload(0s, "/init.mp4", header_content);
  add_upload(2s, "/video.m3u8", format_playlist(1));
  add_upload(20s, "/video.m3u8", format_playlist(10));
  restart_origin();
  add_upload(24s, "/video.m3u8", format_playlist(12));
  EXPECT_EQ(read_content("/init.mp4"), header_content);
  restart_origin();
  add_upload(30s, "/video.m3u8", format_playlist(2));
  EXPECT_EQ(read_content("/init.mp4"), "none");
}

TEST_F(UploadStoreTest, FailedWriteIsRepeated) {
  add_upload(0s, "/init.mp4", header_content);
  std::filesystem::create_directories(get_file_path("/init.mp4"));
  EXPECT_THROW(files.write_uploads(store.list_stored_uploads()), std::runtime_error);
  std::filesystem::remove(get_file_path("/init.mp4"));
  restart_origin();
  EXPECT_EQ(read_content("/init.mp4"), header_content);
}

TEST_F(UploadStoreTest, AnyFlippedBitDiscardsOnlyItsHeader) {
  add_upload(0s, "/video.mp4", header_content);
  add_upload(0s, "/audio.mp4", header_content);
  restart_origin();
  const std::string text = posix::read_text_file(get_file_path("/video.mp4"), 1000);
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string damaged = text;
    damaged[index] = static_cast<char>(damaged[index] ^ (1 << (index % 8)));
    std::ofstream{get_file_path("/video.mp4")} << damaged;
    load_store();
    EXPECT_EQ(store.list_stored_uploads().headers.size(), 1U) << index;
    EXPECT_EQ(read_content("/audio.mp4"), header_content);
  }
}

TEST_F(UploadStoreTest, FilesOfRelease040OpenAndGetAChecksum) {
  std::filesystem::copy(RELEASED_UPLOADS_DIRECTORY, directory);
  load_store();
  restart_origin();
  EXPECT_FALSE(posix::read_text_file(get_file_path("/init.mp4"), 1000).starts_with('/'));
  add_upload(0s, "/live.mpd", format_mpd(0));
  EXPECT_EQ(read_content("/init.mp4"), header_content);
  add_upload(2s, "/live.mpd", format_mpd(2));
  EXPECT_EQ(read_content("/init.mp4"), "none");
}

TEST_F(UploadStoreTest, ReaderGetsEachPlaylistOfABacklog) {
  add_upload(0s, "/video.m3u8", format_playlist(1));
  EXPECT_EQ(read_content("/video.m3u8"), format_playlist(1));
  for (const int sequence : {2, 3, 3, 4}) add_upload(10s, "/video.m3u8", format_playlist(sequence));
  for (const int sequence : {2, 3, 4, 4})
    EXPECT_EQ(read_content("/video.m3u8"), format_playlist(sequence));
}

}  // namespace
}  // namespace fogrelay::cmaf_ingest
