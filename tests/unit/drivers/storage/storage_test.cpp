#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <semaphore>

#include "drivers/storage/file_storage.h"
#include "testing/fakes/virtual_disk.h"

namespace {

std::optional<off_t> bad_sector_offset;

}  // namespace

// Replaces the C library's function in this program, because no file can be given a bad sector.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, std::size_t size, off_t offset) {
  if (bad_sector_offset < offset || bad_sector_offset >= offset + static_cast<off_t>(size))
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
  errno = EIO;
  return -1;
}

namespace fogrelay::storage {
namespace {

using testing::ElementsAre;

std::vector<Segment> read_segments(Storage& storage) {
  std::vector<Segment> segments;
  storage.recover_segments([&](const Segment& segment) -> std::function<void()> {
    return [&segments, segment] { segments.push_back(segment); };
  });
  return segments;
}
using testing::FieldsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class FileStorageTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root_directory_); }

  std::unique_ptr<Storage> open_storage() {
    return create_file_storage(directory_, [this] { completions_.release(); });
  }
  std::string write_bytes(Storage& storage, SegmentId segment_id, Bytes bytes) {
    storage.append_and_sync({}, segment_id, std::move(bytes));
    completions_.acquire();
    return storage.poll_write_result({}).value_or(WriteResult{"no result"}).error;
  }

  std::filesystem::path root_directory_ =
      testing::TempDir() + "storage-" + std::to_string(getpid());
  std::filesystem::path directory_ = root_directory_ / "log/";
  std::counting_semaphore<> completions_{0};
};

TEST_F(FileStorageTest, ReadsBackAppendedSegmentsAndIgnoresOtherFiles) {
  auto storage = open_storage();
  EXPECT_EQ(write_bytes(*storage, 9, {1}), "");
  EXPECT_EQ(write_bytes(*storage, 10, {2}), "");
  EXPECT_EQ(write_bytes(*storage, 10, {3, 4}), "");
  EXPECT_EQ(write_bytes(*storage, 11, {5}), "");
  storage->remove_segment(9);
  storage.reset();
  std::ofstream{directory_ / "10.txt"} << "notes";
  EXPECT_THAT(read_segments(*open_storage()),
              ElementsAre(FieldsAre(10, Bytes{2, 3, 4}, ""), FieldsAre(11, Bytes{5}, "")));
}

TEST_F(FileStorageTest, ReadsTheRestOfASegmentWithABadSector) {
  Bytes contents(10'000, 7);
  EXPECT_EQ(write_bytes(*open_storage(), 1, contents), "");
  bad_sector_offset = 4096;
  const std::vector<Segment> segments = read_segments(*open_storage());
  bad_sector_offset.reset();
  std::fill_n(contents.begin() + 4096, 4096, 0);
  EXPECT_THAT(segments, ElementsAre(FieldsAre(1, contents, HasSubstr("Input/output error"))));
}

TEST_F(FileStorageTest, ReportsFullDiskAndContinuesInNextSegment) {
  const auto storage = open_storage();
  std::filesystem::create_symlink("/dev/full", directory_ / "000000000001.chunks");
  storage->append_and_sync({}, 1, {1});
  completions_.acquire();
  EXPECT_THAT(storage->poll_write_result({}),
              testing::Optional(FieldsAre(HasSubstr("000000000001.chunks: No space left"), true)));
  EXPECT_EQ(write_bytes(*storage, 2, {1}), "");
}

TEST_F(FileStorageTest, RefusesDirectoryThatIsInUse) {
  const auto storage = open_storage();
  EXPECT_THAT([this] { return open_storage(); },
              ThrowsMessage<std::system_error>(HasSubstr("another origin")));
}

TEST(VirtualDiskTest, CrashKeepsSyncedBytesAndTearsTheRest) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    fakes::VirtualDisk disk{seed};
    disk.append_and_sync({}, 1, Bytes(1000, 1));
    EXPECT_FALSE(disk.poll_write_result(disk.get_next_timeout() - 1us));
    EXPECT_TRUE(disk.poll_write_result(disk.get_next_timeout()));
    disk.append_and_sync(TimePoint{1s}, 1, Bytes(100'000, 2));
    disk.crash(fakes::DiskState::kept);
    const Bytes contents = disk.read_segments().at(0).contents;
    EXPECT_EQ(std::ranges::count(contents, 1), 1000);
    EXPECT_LT(std::ranges::count(contents, 2), 100'000);
    disk.crash(fakes::DiskState::stale);
    EXPECT_LT(disk.get_used_size(), contents.size());
    disk.crash(fakes::DiskState::empty);
    EXPECT_EQ(disk.get_used_size(), 0U);
  }
}

}  // namespace
}  // namespace fogrelay::storage
