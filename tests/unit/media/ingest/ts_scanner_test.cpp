#include "media/ingest/ts_scanner.h"

#include <gmock/gmock.h>

#include <random>

#include "unit/media/containers/ts_builder.h"
#include "unit/media/ingest/recorded_input.h"
#include "wire/coding/chunk.h"

namespace fogrelay::ingest {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TsScannerTest : public testing::Test {
 protected:
  // Returns the offset of `packets` in the stream.
  std::size_t scan_packets(const Bytes& packets) {
    const std::size_t offset = input.size();
    containers::append_bytes(input, packets);
    containers::for_each_packet(packets, [this](ByteView packet) { scanner.scan_packets(packet); });
    return offset;
  }
  std::size_t scan_video(const Bytes& payload) {
    return scan_packets(builder.build_video(pts += 3000, payload));
  }

  // Returns the elementary stream that a player receives from a random access point on.
  Bytes read_video_from(std::size_t point_index) {
    Bytes packets = output.preambles.at(point_index);
    containers::append_bytes(
        packets, ByteView(output.bytes).subspan(output.random_access_offsets.at(point_index)));
    containers::PesReader reader;
    Bytes video;
    containers::for_each_packet(packets, [&](ByteView bytes) {
      const containers::TsPacket packet = containers::parse_ts_packet(bytes);
      if (packet.pid != builder.video_pid) return;
      const containers::PesFragment fragment = reader.read_packet(packet);
      EXPECT_FALSE(fragment.follows_loss);
      EXPECT_TRUE(packet.is_unit_start || !video.empty());
      containers::append_bytes(video, fragment.stream_bytes);
    });
    return video;
  }

  containers::TsBuilder builder;
  std::int64_t pts = 0;
  Bytes input;
  RecordedInput output;
  TsScanner scanner{output.get_handler()};
};

TEST_F(TsScannerTest, MarksKeyframesAndSuppliesTheLatestTables) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_predicted_slice);
  const Bytes tables = builder.build_tables();
  scan_packets(tables);
  const std::size_t keyframe_offset = scan_video(containers::h264_keyframe);
  scan_packets(builder.build_audio(pts));
  scan_video(containers::h264_predicted_slice);

  EXPECT_EQ(output.bytes, input);
  EXPECT_THAT(output.random_access_offsets, ElementsAre(keyframe_offset));
  EXPECT_THAT(output.preambles, ElementsAre(tables));
  EXPECT_THAT(output.discontinuity_offsets, IsEmpty());
}

TEST_F(TsScannerTest, EachRunHasTheTimestampOfItsNewestFrame) {
  scan_packets(builder.build_tables());
  const Bytes frame = builder.build_video(0xffff'ffff, containers::h264_predicted_slice);
  scanner.scan_packets(containers::join_bytes(
      {frame, builder.build_video(0xffff'ffffLL + 3600, containers::h264_keyframe)}));

  EXPECT_EQ(output.media_times.at(0), std::nullopt);
  const MediaTime frame_time = output.media_times.at(input.size()).value();
  EXPECT_EQ(frame_time, MediaTime{0xffff'ffff});
  EXPECT_EQ(output.media_times.at(input.size() + frame.size()).value() - frame_time, 40ms);
}

TEST_F(TsScannerTest, MarksTheRunAfterALostPacketAsDamaged) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  std::ignore = builder.build_video(pts += 3000, containers::h264_predicted_slice);
  const std::size_t offset = scan_video(containers::h264_predicted_slice);
  scan_video(containers::h264_predicted_slice);
  EXPECT_THAT(output.damage_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, RetainsAFrameOnlyUntilItsSliceHeader) {
  const std::size_t tables_size = builder.build_tables().size();
  scan_packets(builder.build_tables());
  const Bytes long_sei =
      containers::join_bytes({{0, 0, 1, 6, 5, 0xff, 0xff, 90}, Bytes(601, 0x80)});
  const Bytes packets = builder.build_video(
      0, containers::join_bytes({long_sei, containers::h264_keyframe, Bytes(1000, 0x55)}));
  scanner.scan_packets(ByteView(packets).first(3 * containers::ts_packet_size));
  EXPECT_EQ(output.bytes.size(), tables_size);

  scanner.scan_packets(
      ByteView(packets).subspan(3 * containers::ts_packet_size, containers::ts_packet_size));
  EXPECT_EQ(output.bytes.size(), tables_size + 4 * containers::ts_packet_size);
  EXPECT_THAT(output.random_access_offsets, ElementsAre(tables_size));
}

TEST_F(TsScannerTest, SuppliesCodecHeadersWithTheContinuityCounterBeforeTheKeyframe) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  const std::size_t offset = scan_video(containers::h264_idr_slice);

  ASSERT_EQ(output.preambles.size(), 2);
  ASSERT_EQ(output.preambles[1].size(), 3 * containers::ts_packet_size);
  const containers::TsPacket packet =
      containers::parse_ts_packet(ByteView(output.preambles[1]).last(containers::ts_packet_size));
  EXPECT_EQ(packet.pid, builder.video_pid);
  EXPECT_EQ(packet.continuity_counter + 1,
            containers::parse_ts_packet(ByteView(input).subspan(offset)).continuity_counter);
  const containers::PesHeader header = containers::parse_pes_header(packet.payload).value();
  EXPECT_EQ(header.pts, pts);
  EXPECT_EQ(header.packet_size, packet.payload.size());
  EXPECT_THAT(containers::h264_parameter_sets,
              testing::ElementsAreArray(packet.payload.subspan(header.header_size)));
}

TEST_F(TsScannerTest, StartsAtCodecHeadersInAPesPacketOfTheirOwn) {
  scan_packets(builder.build_tables());
  const std::size_t offset = scan_video(containers::h264_parameter_sets);
  scan_video(containers::h264_idr_slice);
  EXPECT_THAT(output.random_access_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, ExplainsWhyKeyframesWithoutAnyCodecHeadersAreNotMarked) {
  EXPECT_THAT(scanner.explain_missing_random_access(), HasSubstr("PMT"));
  scan_packets(builder.build_tables());
  scan_video(containers::h264_idr_slice);
  EXPECT_THAT(output.random_access_offsets, IsEmpty());
  EXPECT_THAT(scanner.explain_missing_random_access(), HasSubstr("SPS"));
}

TEST_F(TsScannerTest, MarksRecoveryPointsAndIntraPicturesAfterAnSps) {
  const Bytes intra_slice = {0, 0, 1, 0x41, 0x88, 0x84, 0x3a};
  const Bytes sei_with_recovery_point = {0, 0, 1, 6, 1, 3, 0, 0, 3, 1, 6, 1, 0xc4, 0x80};
  scan_packets(builder.build_tables());
  const std::size_t open_gop_offset =
      scan_video(containers::join_bytes({containers::h264_parameter_sets, intra_slice}));
  scan_video(intra_slice);
  const std::size_t recovery_offset = scan_video(
      containers::join_bytes({sei_with_recovery_point, containers::h264_predicted_slice}));
  EXPECT_THAT(output.random_access_offsets, ElementsAre(open_gop_offset, recovery_offset));
}

TEST_F(TsScannerTest, MarksHevcRandomAccessPictures) {
  const auto build_unit = [](std::uint8_t type) {
    return Bytes{0, 0, 1, static_cast<std::uint8_t>(type << 1), 1, 0xc1, 0x80};
  };
  builder.video_stream_type = 0x24;
  scan_packets(builder.build_tables());
  const std::size_t idr_offset = scan_video(
      containers::join_bytes({build_unit(32), build_unit(33), build_unit(34), build_unit(19)}));
  scan_video(build_unit(1));
  const std::size_t cra_offset = scan_video(build_unit(21));
  EXPECT_THAT(output.random_access_offsets, ElementsAre(idr_offset, cra_offset));
  EXPECT_EQ(output.preambles.at(1).size(), 3 * containers::ts_packet_size);
}

TEST_F(TsScannerTest, MarksAudioTwiceASecondInAProgramWithoutVideo) {
  builder.video_stream_type = 0;
  scan_packets(builder.build_tables());
  for (std::int64_t time = 0; time < 2 * containers::ticks_per_second; time += 1920) {
    scan_packets(builder.build_audio(time));
  }
  EXPECT_EQ(output.random_access_offsets.size(), 4);
}

TEST_F(TsScannerTest, MarksAudioUntilTheDeclaredVideoArrives) {
  scan_packets(builder.build_tables());
  for (std::int64_t second = 0; second < 10; ++second) {
    if (second == 5) scan_video(containers::h264_predicted_slice);
    scan_packets(builder.build_audio(second * containers::ticks_per_second));
  }
  EXPECT_EQ(output.random_access_offsets.size(), 2);  // At 3 s and 4 s.
}

TEST_F(TsScannerTest, FollowsNewPidsAndAPmtThatSpansPackets) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  builder = {.pmt_pid = 0x30, .video_pid = 0x31, .audio_pid = 0x32, .descriptor_size = 400};
  const Bytes tables = builder.build_tables();
  scan_packets(tables);
  const std::size_t offset = scan_video(containers::h264_keyframe);

  EXPECT_EQ(output.random_access_offsets.back(), offset);
  EXPECT_EQ(output.preambles.back(), tables);
  EXPECT_EQ(output.discontinuity_offsets.size(), 1);
}

TEST_F(TsScannerTest, IgnoresATableWithAWrongChecksum) {
  scan_packets(builder.build_tables());
  Bytes damaged_tables = builder.build_tables();
  damaged_tables[containers::ts_packet_size + 19] ^= 1;  // The video PID.
  scan_packets(damaged_tables);
  const std::size_t offset = scan_video(containers::h264_keyframe);
  EXPECT_THAT(output.random_access_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, MarksATimestampRestartButNotAWraparound) {
  scan_packets(builder.build_tables());
  pts = (std::int64_t{1} << 33) - 10000;
  for (int index = 0; index < 60; ++index) scan_video(containers::h264_predicted_slice);
  EXPECT_THAT(output.discontinuity_offsets, IsEmpty());

  pts = 0;
  const std::size_t offset = scan_video(containers::h264_keyframe);
  EXPECT_THAT(output.discontinuity_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, MarksATimestampJumpAtTheNextKeyframe) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  pts += 10 * containers::ticks_per_second;
  scan_video(containers::h264_predicted_slice);
  const std::size_t offset = scan_video(containers::h264_keyframe);
  scan_video(containers::h264_keyframe);
  EXPECT_THAT(output.discontinuity_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, ToleratesAbsentRepeatedAndSingleWrongTimestamps) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  scan_packets(builder.build_video(pts, containers::h264_predicted_slice));
  scan_packets(builder.build_video(std::nullopt, containers::h264_keyframe));
  scan_packets(builder.build_video(pts + 99 * containers::ticks_per_second,
                                   containers::h264_predicted_slice));
  scan_video(containers::h264_keyframe);
  EXPECT_EQ(output.random_access_offsets.size(), 3);
  EXPECT_THAT(output.discontinuity_offsets, IsEmpty());
}

TEST_F(TsScannerTest, MarksAnAudioChangeAtTheNextKeyframe) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  ++builder.audio_pid;
  scan_packets(builder.build_tables());
  scan_video(containers::h264_predicted_slice);
  const std::size_t offset = scan_video(containers::h264_keyframe);
  EXPECT_THAT(output.discontinuity_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, CountsALostPacketAndStoresNoTruncatedParameterSet) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  Bytes packets = builder.build_video(
      pts, containers::join_bytes(
               {containers::h264_parameter_sets, Bytes(400, 0x55), containers::h264_idr_slice}));
  packets.erase(packets.begin() + containers::ts_packet_size,
                packets.begin() + 2 * containers::ts_packet_size);
  scan_packets(packets);
  scan_video(containers::h264_idr_slice);
  EXPECT_EQ(read_video_from(output.preambles.size() - 1), containers::h264_keyframe);
  EXPECT_EQ(scanner.get_continuity_error_count(), 1);
  EXPECT_THAT(output.discontinuity_offsets, IsEmpty());
}

TEST_F(TsScannerTest, IgnoresADuplicatePacket) {
  scan_packets(builder.build_tables());
  const Bytes packet = builder.build_video(0, containers::h264_keyframe);
  const std::size_t offset = scan_packets(containers::join_bytes({packet, packet}));
  EXPECT_THAT(output.random_access_offsets, ElementsAre(offset));
  EXPECT_EQ(output.bytes, input);
}

TEST_F(TsScannerTest, SuppliesAParameterSetThatFollowedASliceInItsPesPacket) {
  const Bytes second_pps = {0, 0, 0, 1, 0x68, 0x53, 0x83, 0xf2};
  scan_packets(builder.build_tables());
  scan_video(containers::join_bytes(
      {containers::h264_keyframe, second_pps, containers::h264_predicted_slice}));
  scan_video(containers::h264_idr_slice);
  EXPECT_EQ(read_video_from(1), containers::join_bytes({containers::h264_parameter_sets, second_pps,
                                                        containers::h264_idr_slice}));
}

TEST_F(TsScannerTest, FindsAKeyframeWhoseHeadersPrecedeMuchPadding) {
  scan_packets(builder.build_tables());
  scan_video(containers::h264_parameter_sets);
  scan_packets(containers::build_null_packets(1000));
  EXPECT_LT(input.size() - output.bytes.size(), 65536);
  scan_video(containers::h264_idr_slice);
  EXPECT_EQ(read_video_from(0), containers::h264_keyframe);
}

TEST_F(TsScannerTest, FindsAnMpeg2SequenceHeaderInsideAPesPacket) {
  const Bytes picture = {0, 0, 1, 0, 0x11, 0x22, 0x33, 0x44};
  const Bytes sequence_header = {0, 0, 1, 0xb3, 0x14, 0x0b, 0x43};
  builder.video_stream_type = 0x02;
  scan_packets(builder.build_tables());
  scan_video(containers::join_bytes({picture, sequence_header}));
  scan_video(picture);
  ASSERT_EQ(output.preambles.size(), 1);
  EXPECT_EQ(read_video_from(0), containers::join_bytes({sequence_header, picture}));
}

TEST_F(TsScannerTest, HandlesTwoKeyframesThatOnePacketReveals) {
  builder.video_stream_type = 0x02;
  scan_packets(builder.build_tables());
  scan_video({0, 0, 1, 0xb3});
  scan_video({0, 0, 1, 0xb3, 0x14, 0x0b, 0x43});
  const std::size_t offset = scan_packets(containers::build_null_packets(1));
  EXPECT_THAT(output.random_access_offsets, ElementsAre(offset));
  EXPECT_EQ(output.bytes, input);
}

TEST_F(TsScannerTest, MarksAStreamOfUnknownFormatIfItIsTheOnlyOne) {
  scan_packets(builder.build_tables({0xe1, 1, 0xf0, 0, 0x06, 0xe1, 1, 0xf0, 0}));
  const std::size_t offset = scan_packets(builder.build_audio(0));
  EXPECT_THAT(output.random_access_offsets, ElementsAre(offset));
}

TEST_F(TsScannerTest, AKeyframeHasThePtsOfThePesPacketWithItsFirstByte) {
  scan_packets(builder.build_tables());
  for (std::size_t size = 1; size < containers::h264_keyframe.size(); ++size) {
    const auto boundary = containers::h264_keyframe.begin() + static_cast<std::ptrdiff_t>(size);
    scan_video(containers::join_bytes(
        {Bytes(40, 0x55), Bytes(containers::h264_keyframe.begin(), boundary)}));
    const std::int64_t expected_pts = pts;
    scan_video(Bytes(boundary, containers::h264_keyframe.end()));
    scan_video(containers::h264_predicted_slice);
    ASSERT_EQ(output.preambles.size(), size);
    EXPECT_EQ(containers::read_dts(containers::parse_ts_packet(
                  ByteView(output.preambles.back()).last(containers::ts_packet_size))),
              expected_pts)
        << size;
  }
}

class TsScannerPropertyTest : public TsScannerTest, public testing::WithParamInterface<unsigned> {};

TEST_P(TsScannerPropertyTest, PlayersStartExactlyAtEachKeyframeWhereverPesPacketsEnd) {
  std::mt19937 random(GetParam());
  const Bytes delimiter = GetParam() % 2 == 0 ? Bytes{0, 0, 0, 1, 9, 0xf0} : Bytes{};
  const Bytes second_idr_slice = {0, 0, 1, 0x65, 0x41, 0x22, 0x21, 0x0e};
  Bytes video;
  std::vector<std::size_t> keyframe_offsets;
  for (int index = 0; index < 200; ++index) {
    const bool is_keyframe = index % 10 == 3;
    if (is_keyframe) keyframe_offsets.push_back(video.size());
    containers::append_bytes(
        video,
        containers::join_bytes(
            {delimiter, is_keyframe ? containers::h264_keyframe : containers::h264_predicted_slice,
             Bytes(20 + random() % 300, 0x55), is_keyframe ? second_idr_slice : Bytes{}}));
  }
  scan_packets(builder.build_tables());
  for (Bytes remaining = video; !remaining.empty();) {
    const std::size_t size = std::min(remaining.size(), 1 + random() % (4U << GetParam()));
    scan_packets(builder.build_video(random() % 2 == 0 ? std::optional(++pts) : std::nullopt,
                                     Bytes(remaining.data(), remaining.data() + size)));
    scan_packets(builder.build_audio(pts));
    containers::erase_prefix(remaining, size);
  }

  EXPECT_EQ(output.bytes, input);
  EXPECT_THAT(output.discontinuity_offsets, IsEmpty());
  ASSERT_EQ(output.preambles.size(), keyframe_offsets.size());
  const auto skip_zeros = [](ByteView bytes) {
    return Bytes(std::ranges::find_if(bytes, std::identity{}), bytes.end());
  };
  for (std::size_t index = 0; index < keyframe_offsets.size(); ++index) {
    EXPECT_EQ(skip_zeros(read_video_from(index)),
              skip_zeros(ByteView(video).subspan(keyframe_offsets[index])));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, TsScannerPropertyTest, testing::Range(0U, 14U));

TEST_F(TsScannerTest, BoundsThePreambleWhateverTheParameterSets) {
  builder.descriptor_size = 990;
  scan_packets(builder.build_tables());
  scan_video(containers::h264_keyframe);
  for (std::uint8_t id_bits = 1; id_bits < 128; ++id_bits) {
    scan_video(containers::join_bytes(
        {{0, 0, 1, 0x68, id_bits}, Bytes(300, 0x55), containers::h264_idr_slice}));
  }
  scan_video(containers::join_bytes({{0, 0, 1, 9}, Bytes(1020, 0x55)}));
  scan_packets(containers::build_null_packets(400));
  scan_video(containers::h264_idr_slice);
  EXPECT_EQ(output.preambles.size(), 129);
  for (const Bytes& preamble : output.preambles) EXPECT_LE(preamble.size(), max_preamble_size);
}

}  // namespace
}  // namespace fogrelay::ingest
