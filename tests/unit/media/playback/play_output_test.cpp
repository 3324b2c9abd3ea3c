#include "media/playback/play_output.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "drivers/posix/file_descriptor.h"
#include "unit/media/containers/ts_builder.h"

namespace fogrelay::playback {
namespace {

TEST(PlayOutputTest, EndOfAMatchLeavesNoTruncatedFrameInARecording) {
  for (const bool has_ladder : {false, true}) {
    containers::TsBuilder builder;
    const Bytes tables = builder.build_tables();
    const Bytes keyframe = builder.build_video(0, containers::h264_keyframe);
    const Bytes frame = builder.build_video(
        3000, containers::join_bytes({containers::h264_predicted_slice, Bytes(1000, 1)}));
    Bytes payload = keyframe;
    append_bytes(payload, ByteView{frame}.first(containers::ts_packet_size));

    const posix::FileDescriptor file(memfd_create("match.ts", 0));
    const std::string path = "/proc/self/fd/" + std::to_string(file.get_value());
    PlayOutput output({.stream_path = path});
    output.play_chunk({.sequence = {1},
                       .payload = payload,
                       .random_access_offset = 0,
                       .preamble = tables,
                       .can_switch = has_ladder});
    output.play_chunk(
        {.sequence = {2},
         .payload = ByteView{frame}.subspan(containers::ts_packet_size, containers::ts_packet_size),
         .can_switch = has_ladder});
    output.report_notice(PlayerNotice::ended, {});
    output.finish_output();
    EXPECT_EQ(std::filesystem::file_size(path), tables.size() + keyframe.size()) << has_ladder;
  }
}

TEST(PlayOutputTest, RestartKeepsTheEarlierEventsAndStartsANewLine) {
  const posix::FileDescriptor file(memfd_create("events.jsonl", 0));
  const std::string path = "/proc/self/fd/" + std::to_string(file.get_value());
  std::ofstream{path} << "{\"event\": \"skip\"}\n{\"ev";
  for (int count = 0; count < 2; ++count)
    PlayOutput({.events_path = path}).report_notice(PlayerNotice::ended, {});
  std::ifstream input{path};
  std::vector<std::string> prefixes;
  for (std::string line; std::getline(input, line);) prefixes.push_back(line.substr(0, 15));
  EXPECT_EQ(prefixes, (std::vector<std::string>{R"({"event": "skip)", R"({"ev)",
                                                R"({"event": "ende)", R"({"event": "ende)"}));
}

// Returns what a PlayOutput writes into a pipe, whose path it gets in the member `path`.
Bytes record_pipe(std::string PlayOutputOptions::*path,
                  const std::function<void(PlayOutput&)>& play_chunks) {
  std::array<int, 2> descriptors{};
  posix::check_system_call(pipe(descriptors.data()), "pipe");
  const posix::FileDescriptor read_end(descriptors[0]);
  const posix::FileDescriptor write_end(descriptors[1]);
  PlayOutputOptions options;
  options.*path = "/proc/self/fd/" + std::to_string(write_end.get_value());
  PlayOutput output(options);
  play_chunks(output);
  output.finish_output();
  Bytes bytes(65536);
  bytes.resize(read(read_end.get_value(), bytes.data(), bytes.size()));
  return bytes;
}

TEST(PlayOutputTest, EachMatchInAPipeStartsAtAKeyframeAndEndsOnAWholeFrame) {
  containers::TsBuilder builder;
  const Bytes tables = builder.build_tables();
  const Bytes keyframe = builder.build_video(0, containers::h264_keyframe);
  const Bytes frame = builder.build_video(3000, containers::h264_predicted_slice);
  const Bytes bytes = record_pipe(&PlayOutputOptions::stream_path, [&](PlayOutput& output) {
    for (const std::uint64_t sequence : {1, 100}) {
      output.play_chunk({.sequence = {sequence},
                         .payload = containers::join_bytes({frame, keyframe, frame}),
                         .random_access_offset = frame.size(),
                         .preamble = tables});
      output.report_notice(PlayerNotice::ended, {});
    }
  });
  EXPECT_EQ(bytes, containers::join_bytes({tables, keyframe, tables, keyframe}));
}

TEST(PlayOutputTest, EventsHaveTheSequenceNumberInPartsThatADoubleHolds) {
  constexpr auto sequence = SequenceNumber::from_parts(1'800'000'000, 7);
  const Bytes bytes = record_pipe(&PlayOutputOptions::events_path, [&](PlayOutput& output) {
    output.play_chunk({.sequence = sequence});
    output.report_notice(PlayerNotice::gap, std::to_string(sequence.value));
    output.report_skip(sequence, SkipReason::deadline);
  });
  std::istringstream lines{std::string(to_string_view(bytes))};
  for (const char* name : {"play", "gap", "skip"}) {
    nlohmann::json event;
    lines >> event;
    EXPECT_EQ(event["event"], name);
    EXPECT_EQ(event["sequence"].get<std::uint64_t>(), sequence.value);
    EXPECT_EQ(event["epoch"], 1'800'000'000);
    EXPECT_EQ(event["index"], 7);
  }
}

}  // namespace
}  // namespace fogrelay::playback
