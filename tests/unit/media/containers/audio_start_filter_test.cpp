#include "media/containers/splice/audio_start_filter.h"

#include <gtest/gtest.h>

#include <random>

#include "media/containers/ts/pes_reader.h"
#include "unit/media/containers/ts_builder.h"

namespace fogrelay::containers {
namespace {

class AudioStartFilterTest : public testing::Test {
 protected:
  // Each frame has 400 bytes, with a false header for a frame of 10 bytes in its middle.
  static Bytes build_frames(int count) {
    Bytes frame{0xff, 0xf1, 0x4c, 0x80, 0x32, 0x1f, 0xfc};
    frame.resize(200, 1);
    append_bytes(frame, adts_frame);
    frame.resize(400, 2);
    Bytes frames;
    for (; count > 0; --count) append_bytes(frames, frame);
    return frames;
  }

  Bytes filter_packets(const Bytes& packets) {
    const ByteView output = filter.filter_packets(packets);
    return {output.begin(), output.end()};
  }

  // Reads as a demuxer does, and checks the continuity counters and the PES lengths.
  Bytes read_audio(ByteView packets) const {
    PesReader reader;
    Bytes audio;
    std::optional<std::size_t> pes_end;
    for_each_packet(packets, [&](ByteView bytes) {
      if (parse_ts_packet(bytes).pid != builder.audio_pid) return;
      const PesFragment fragment = reader.read_packet(parse_ts_packet(bytes));
      EXPECT_FALSE(fragment.follows_loss);
      if (fragment.header) {
        EXPECT_EQ(pes_end.value_or(0), audio.size());
        pes_end = audio.size() + fragment.header->packet_size - fragment.header->header_size;
      }
      if (pes_end) append_bytes(audio, fragment.stream_bytes);
    });
    return audio;
  }

  TsBuilder builder;
  AudioStartFilter filter;
};

TEST_F(AudioStartFilterTest, PassesAlignedAudioUnchangedAndWithoutDelay) {
  const Bytes earlier_pes = builder.build_audio(0, build_frames(2));
  const Bytes stream = join_bytes({builder.build_tables(),
                                   Bytes(earlier_pes.begin() + ts_packet_size, earlier_pes.end()),
                                   builder.build_audio(3840, build_frames(2))});
  for_each_packet(stream, [&](ByteView packet) {
    EXPECT_TRUE(std::ranges::equal(filter.filter_packets(packet), packet));
  });
}

TEST_F(AudioStartFilterTest, StartsAtTheFirstFrameWhereverThePesPacketsEnd) {
  const Bytes frames = build_frames(8);
  std::mt19937 random(1);
  for (std::size_t start = 1; start < 400; ++start) {
    filter = {};
    Bytes stream = builder.build_tables();
    if (start % 2 == 0) {  // The end of an earlier PES packet.
      append_bytes(stream, ByteView{builder.build_audio(0, Bytes(300, 3))}.last(ts_packet_size));
    }
    for (ByteView bytes = ByteView{frames}.subspan(start); !bytes.empty();) {
      const ByteView part = bytes.first(std::min<std::size_t>(bytes.size(), 1 + (random() % 900)));
      append_bytes(stream, builder.build_audio(0, Bytes(part.begin(), part.end())));
      bytes = bytes.subspan(part.size());
    }
    Bytes output;
    for_each_packet(stream,
                    [&](ByteView packet) { append_bytes(output, filter.filter_packets(packet)); });
    ASSERT_EQ(read_audio(output), build_frames(7)) << start;
  }
}

TEST_F(AudioStartFilterTest, VideoDoesNotWaitForTheAudio) {
  const Bytes tables = builder.build_tables();
  const Bytes video = builder.build_video(0, h264_keyframe);
  EXPECT_EQ(filter_packets(join_bytes({tables, builder.build_audio(0, Bytes(50, 1)), video})),
            join_bytes({tables, video}));
}

TEST_F(AudioStartFilterTest, FiltersAgainOnlyAfterARestart) {
  const Bytes payload = join_bytes({Bytes(50, 1), build_frames(2)});
  filter_packets(join_bytes({builder.build_tables(), builder.build_audio(0)}));
  EXPECT_EQ(read_audio(filter_packets(builder.build_audio(0, payload))), payload);
  filter.restart_streams();
  EXPECT_EQ(read_audio(filter_packets(builder.build_audio(0, payload))), build_frames(2));
}

TEST_F(AudioStartFilterTest, LosesNothingOfAStreamInAnotherFormatThanDeclared) {
  Bytes input = builder.build_tables();
  Bytes output = filter_packets(input);
  for (int index = 0; index < 100; ++index) {
    const Bytes packets = builder.build_audio(index, Bytes(500, 1));
    append_bytes(input, packets);
    append_bytes(output, filter_packets(packets));
  }
  EXPECT_EQ(output, input);
}

}  // namespace
}  // namespace fogrelay::containers
