#include "media/playback/file_writer.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include <csignal>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::playback {
namespace {

class FileWriterTest : public testing::Test {
 protected:
  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    std::array<int, 2> descriptors{};
    ASSERT_EQ(pipe(descriptors.data()), 0);
    read_end = posix::FileDescriptor(descriptors[0]);
    const posix::FileDescriptor write_end(descriptors[1]);
    writer.emplace("/proc/self/fd/" + std::to_string(descriptors[1]), 1h);
  }

  posix::FileDescriptor read_end;
  std::optional<FileWriter> writer;
};

TEST_F(FileWriterTest, DiscardsTheQueueOfAStalledPipeInsteadOfBlocking) {
  const Bytes block(1 << 20);
  std::size_t accepted_size = 0;
  while (writer->write_bytes(block)) accepted_size += block.size();
  EXPECT_GE(accepted_size, http::QueueLimits{}.max_size);
  EXPECT_TRUE(writer->write_bytes(block));
  read_end = {};
}

TEST_F(FileWriterTest, AClosedPipeIsNotAnError) {
  read_end = {};
  EXPECT_TRUE(writer->write_bytes(to_byte_view("data")));
  writer->finish_writing();
  EXPECT_TRUE(writer->is_closed());
  EXPECT_NO_THROW(writer->check_error());
}

TEST_F(FileWriterTest, NoticesAClosedPipeWithoutAWrite) {
  EXPECT_FALSE(writer->is_closed());
  read_end = {};
  EXPECT_TRUE(writer->is_closed());
}

TEST(FileWriterErrorTest, AFullNonBlockingStandardOutputIsNotAnError) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const posix::FileDescriptor read_end(descriptors[0]);
  const posix::FileDescriptor write_end(descriptors[1]);
  fcntl(write_end.get_value(), F_SETFL, O_NONBLOCK);
  const posix::FileDescriptor standard_output(dup(STDOUT_FILENO));
  dup2(write_end.get_value(), STDOUT_FILENO);
  FileWriter writer("-", 1h);
  dup2(standard_output.get_value(), STDOUT_FILENO);

  const Bytes block(1 << 20);
  ASSERT_TRUE(writer.write_bytes(block));
  Bytes buffer(64);  // The pipe stays full for many reads.
  pollfd event{.fd = read_end.get_value(), .events = POLLIN};
  for (std::size_t size = 0; size < block.size();) {
    ASSERT_NO_THROW(writer.check_error());
    if (poll(&event, 1, 10) > 0) size += read(event.fd, buffer.data(), buffer.size());
  }
}

TEST(FileWriterErrorTest, NamesThePathAndTheCause) {
  FileWriter writer("/dev/full", 1h);
  EXPECT_TRUE(writer.write_bytes(to_byte_view("data")));
  writer.finish_writing();
  EXPECT_THAT([&] { writer.check_error(); }, testing::ThrowsMessage<std::system_error>(
                                                 testing::HasSubstr("/dev/full: No space left")));
}

}  // namespace
}  // namespace fogrelay::playback
