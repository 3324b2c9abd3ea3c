#include "media/cmaf_ingest/upload_store.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace fogrelay::cmaf_ingest {
namespace {

constexpr const char* header_content = "sizeftyp";

class UploadStoreTest : public testing::Test {
 protected:
  ~UploadStoreTest() override { std::filesystem::remove_all(directory); }

  UploadStore::ObjectPointer add_upload(Duration time, const std::string& path,
                                        const std::string& content,
                                        UploadState state = UploadState::complete) {
    UploadStore::ObjectPointer object = store.start_upload(TimePoint{time}, path);
    object->content = content;
    object->state = state;
    if (state == UploadState::complete) store.finish_upload(object);
    return object;
  }

  const std::filesystem::path directory =
      testing::TempDir() + "uploads-" + std::to_string(getpid());
  UploadStore store{directory, "/index.m3u8"};
};

TEST_F(UploadStoreTest, RetryContinuesAStalledUploadWithTheSameBytes) {
  const auto first = add_upload(0s, "/1.m4s", "ab", UploadState::open);
  const auto retry = add_upload(1s, "/1.m4s", "a", UploadState::open);
  EXPECT_EQ(store.find_continuation(*first), nullptr);
  EXPECT_FALSE(store.has_conflicting_successor(*first));
  retry->content = "abc";
  EXPECT_EQ(store.find_continuation(*first), retry);
  retry->content = "axc";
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

TEST_F(UploadStoreTest, ReconnectionKeepsTheCurrentSegmentsOfOtherTracks) {
  add_upload(0s, "/video/1.m4s", "video");
  const auto unread = add_upload(10ms, "/audio/1.m4s", "audio");
  const auto open = add_upload(2s, "/audio/2.m4s", "a", UploadState::open);
  add_upload(2100ms, "/video/init.mp4", header_content);
  add_upload(2200ms, "/video/1.m4s", "video");
  EXPECT_EQ(store.find_object("/audio/1.m4s"), unread);
  EXPECT_EQ(store.find_object("/audio/2.m4s"), open);
}

TEST_F(UploadStoreTest, RestartRemovesReadSegmentsAndAllLaterOnes) {
  add_upload(0s, "/video/1.m4s", "video");
  add_upload(10ms, "/audio/1.m4s", "audio")->is_read = true;
  add_upload(2s, "/video/2.m4s", "video");
  add_upload(5s, "/video/init.mp4", header_content);
  add_upload(6s, "/video/1.m4s", "", UploadState::open);
  EXPECT_EQ(store.find_object("/audio/1.m4s"), nullptr);
  EXPECT_EQ(store.find_object("/video/2.m4s"), nullptr);
}

}  // namespace
}  // namespace fogrelay::cmaf_ingest
