// The frame ends that the ingest finds, as the origin's chunks report them.
#include <gmock/gmock.h>

#include <random>

#include "base/stream/player_output.h"
#include "media/ingest/input_pipeline.h"
#include "roles/origin/chunker.h"
#include "unit/media/containers/ts_builder.h"
#include "wire/stripe_packet.h"

namespace fogrelay::ingest {
namespace {

using containers::join_bytes;
using containers::ts_packet_size;

class FrameEndTest : public testing::Test {
 protected:
  FrameEndTest() {
    add_packets(join_bytes({builder.build_tables(), containers::build_null_packets(5)}));
  }

  Bytes build_frame(std::size_t size) {
    const Bytes& start = pts == 0 ? containers::h264_keyframe : containers::h264_predicted_slice;
    Bytes data(size);
    std::ranges::generate(data, [this] { return 2 + (random() % 250); });  // No start code.
    return builder.build_video(std::exchange(pts, pts + 3000), join_bytes({start, data}));
  }
  void add_packets(ByteView packets) { pipeline.add_bytes({}, "encoder", packets); }
  void end_chunk() { chunker.handle_timeout(TimePoint{settings.max_chunk_duration}, add_chunk); }

  std::mt19937 random{1};
  Settings settings;
  containers::TsBuilder builder;
  std::int64_t pts = 0;
  origin::Chunker chunker{settings, ts_packet_size, 1, settings.max_chunk_duration};
  std::vector<PlayedChunk> chunks;
  std::vector<std::size_t> end_offsets;
  origin::Chunker::DraftHandler add_chunk = [this](const origin::ChunkDraft& draft) {
    chunks.push_back({.sequence = draft.sequence, .frame_end_mask = draft.frame_end_mask});
    end_offsets.push_back((end_offsets.empty() ? 0 : end_offsets.back()) + draft.payload.size());
    const ContentKey key{};
    const Bytes chunk = seal_chunk({.frame_end_mask = draft.frame_end_mask}, draft.packed->preamble,
                                   draft.packed->payload, key, SigningKey{});
    EXPECT_LE(chunk.size(), data_stripe_count * get_max_stripe_size(settings, draft.sequence));
  };
  InputPipeline pipeline{
      [this](const InputData& input) { chunker.add_input({}, input, add_chunk); }};
};

TEST_F(FrameEndTest, LaterChunksConfirmExactlyTheChunksThatEndBetweenTwoFrames) {
  std::set<std::size_t> frame_end_offsets;
  std::size_t offset = 7 * ts_packet_size;
  for (int index = 0; index < 600; ++index) {
    Bytes packets = build_frame(random() % 2 == 0 ? random() % 600 : random() % 40'000);
    if (random() % 2 == 0) {  // The first PES packet ends with stuffing, but inside the frame.
      append_bytes(packets, builder.build_audio(pts));
      append_bytes(packets, builder.build_video(std::nullopt, Bytes(1 + (random() % 400), 7)));
    }
    frame_end_offsets.insert(offset + packets.size());
    for (auto count = random() % 3; count > 0; --count) {
      append_bytes(packets, builder.build_audio(pts));
      frame_end_offsets.insert(offset + packets.size());
    }
    offset += packets.size();
    containers::for_each_packet(packets, [&](ByteView packet) {
      add_packets(packet);
      if (random() % (packets.size() < 2000 ? 3 : 300) == 0) end_chunk();
    });
  }
  int confirmed_count = 0;
  for (std::size_t index = 0; index + 20 < chunks.size(); ++index) {
    const bool is_frame_end = frame_end_offsets.contains(end_offsets[index]);
    confirmed_count += is_frame_end ? 1 : 0;
    for (std::size_t distance = 0; distance < 20; ++distance) {
      const bool is_confirmed = chunks[index + distance].confirms_frame_end(chunks[index].sequence);
      // From 4 chunks on, the next frame has certainly started.
      if (distance >= 4 || is_confirmed) {
        ASSERT_EQ(is_confirmed, is_frame_end) << index << " " << distance;
      }
    }
  }
  EXPECT_GT(confirmed_count, 100);
}

TEST_F(FrameEndTest, OnlyASourceThatDelimitsFramesConfirmsTheLastOne) {
  add_packets(build_frame(1000));
  end_chunk();
  EXPECT_EQ(chunks.back().frame_end_mask, 0U);
  pipeline.add_frames({}, "encoder", join_bytes({build_frame(40'000), builder.build_audio(0)}));
  end_chunk();
  ASSERT_EQ(chunks.size(), 4U);
  EXPECT_EQ(chunks.back().frame_end_mask, 0b101U);
}

TEST_F(FrameEndTest, AFrameThatLosesItsLastPacketIsNotConfirmed) {
  const Bytes frame = build_frame(1000);
  add_packets(ByteView{frame}.first(frame.size() - ts_packet_size));
  end_chunk();
  add_packets(build_frame(1000));
  end_chunk();
  EXPECT_EQ(chunks.back().frame_end_mask, 0U);
}

TEST_F(FrameEndTest, AFrameBeforeInputThatTheOriginHasDiscardedIsNotConfirmed) {
  add_packets(build_frame(1000));
  chunker.add_input({}, {.is_discontinuity = true}, add_chunk);
  add_packets(build_frame(1000));
  end_chunk();
  ASSERT_EQ(chunks.size(), 3U);
  EXPECT_EQ(chunks.back().frame_end_mask, 0U);
}

}  // namespace
}  // namespace fogrelay::ingest
