// Packing from the origin's input to the opened chunk.
#include <gmock/gmock.h>
#include <zstd.h>

#include "base/byte_writer.h"
#include "base/stripes.h"
#include "roles/origin/chunk_sealer.h"
#include "roles/origin/logged_payload.h"
#include "support/random_packets.h"
#include "wire/credentials.h"
#include "wire/stripe_packet.h"

namespace fogrelay::origin {
namespace {

constexpr Bitrate declared_rate = Bitrate::from_mbps(0.94);
constexpr Bitrate guaranteed_rate = Bitrate::from_mbps(0.92);
constexpr std::size_t packets_per_second = 625;

class SealedStream {
 public:
  explicit SealedStream(const Settings& settings = {}, std::size_t alignment = 188) {
    config_.cluster = std::make_shared<ClusterInfo>(ClusterInfo{.settings = settings});
    config_.payload_alignment = alignment;
    config_.write_log = [this](OriginLogLevel, std::string_view text) { log.emplace_back(text); };
    chunker_.emplace(config_.cluster->settings, alignment, 1, settings.max_chunk_duration);
    sealer_.emplace(config_);
  }

  void add_input(const InputData& input, TimePoint arrival_time = {}) {
    chunker_->add_input(arrival_time, input, std::bind_front(&SealedStream::seal_draft, this));
  }
  // Adds 20 s of input, with one preamble per second. `packet_rate` is in packets per second.
  void add_paced_input(std::size_t packet_rate, std::size_t preamble_packet_count) {
    const Bytes input = generate_packets(1, 20 * packet_rate, {.stuffing = 0});
    const Bytes preamble = generate_packets(2, preamble_packet_count, {.stuffing = 0});
    for (std::size_t index = 0; index < 20 * packet_rate; ++index) {
      const TimePoint now{Duration{1s} * static_cast<int>(index) / static_cast<int>(packet_rate)};
      chunker_->handle_timeout(now, std::bind_front(&SealedStream::seal_draft, this));
      add_input(
          {.bytes = ByteView{input}.subspan(index * packable_packet_size, packable_packet_size),
           .is_random_access = index % packet_rate == 0,
           .preamble = preamble},
          now);
    }
  }
  [[nodiscard]] ChunkContent open_content(const Bytes& chunk) {
    const ChunkHeader header = parse_chunk_header(chunk).value();
    const auto key = config_.keys->derive_content_key(header.track_id, header.key_id);
    return open_chunk(chunk, key, buffer_).value();
  }
  [[nodiscard]] ChunkHeader get_last_header() const {
    return parse_chunk_header(chunks.at(chunks.size() - 1)).value();
  }

  std::vector<Bytes> chunks;
  std::vector<std::string> log;

 private:
  void seal_draft(const ChunkDraft& draft) {
    ChunkHeader header{.declared_mean_rate = declared_rate};
    chunks.push_back(sealer_->seal_draft({}, draft, {}, header));
  }

  OriginConfig config_;
  std::optional<Chunker> chunker_;
  std::optional<ChunkSealer> sealer_;
  Bytes buffer_;
};

TEST(PackingTest, FillsEveryChunkAndEachOpensByItself) {
  for (const RandomPacketOptions& options :
       {RandomPacketOptions{}, {.null_packet = 0.6}, {.header_damage = 1, .counter_error = 0.5}}) {
    const Bytes input = generate_packets(1, 30'000, options);
    const Bytes preamble = generate_packets(2, 3, {.stuffing = 1});
    constexpr std::size_t run_size = 500 * packable_packet_size;
    SealedStream stream;
    for (std::size_t offset = 0; offset < input.size(); offset += run_size) {
      stream.add_input({.bytes = ByteView{input}.subspan(offset, run_size),
                        .is_random_access = true,
                        .preamble = preamble});
    }
    std::size_t offset = 0;
    std::size_t random_access_count = 0;
    for (const Bytes& chunk : stream.chunks) {
      const ChunkHeader header = parse_chunk_header(chunk).value();
      const ChunkContent content = stream.open_content(chunk);
      ASSERT_TRUE(std::ranges::equal(content.payload,
                                     ByteView{input}.subspan(offset, content.payload.size())));
      if (header.random_access_offset) {
        EXPECT_EQ(offset + *header.random_access_offset, random_access_count++ * run_size);
        EXPECT_TRUE(std::ranges::equal(content.preamble, preamble));
      }
      offset += content.payload.size();
      const std::size_t capacity = data_stripe_count * get_max_stripe_size({}, header.sequence);
      const std::size_t next_preamble_size = offset % run_size == 0 ? preamble.size() : 0;
      EXPECT_LE(chunk.size(), capacity);
      EXPECT_GT(chunk.size() + next_preamble_size + max_packed_packet_size, capacity);
    }
    EXPECT_EQ(random_access_count, input.size() / run_size);
  }
}

TEST(PackingTest, LeavesOnlyTheChunkWithALongPreambleUnpacked) {
  const Bytes input = generate_packets(1, 500, {});
  const Bytes preamble =
      generate_packets(2, get_max_unpacked_preamble_size({}) / packable_packet_size, {});
  SealedStream stream;
  stream.add_input({.bytes = input});
  stream.add_input({.bytes = input, .is_random_access = true, .preamble = preamble});
  stream.add_input({.is_discontinuity = true});
  Bytes output;
  int preamble_count = 0;
  for (const Bytes& chunk : stream.chunks) {
    const ChunkHeader header = parse_chunk_header(chunk).value();
    const ChunkContent content = stream.open_content(chunk);
    append_bytes(output, content.payload);
    preamble_count += std::ranges::equal(content.preamble, preamble) ? 1 : 0;
    EXPECT_EQ(header.packing == Packing::none, header.random_access_offset.has_value());
    EXPECT_LE(chunk.size(), data_stripe_count * get_max_stripe_size({}, header.sequence));
  }
  EXPECT_EQ(preamble_count, 1);
  Bytes expected_output = input;
  append_bytes(expected_output, input);
  EXPECT_EQ(output, expected_output);
}

TEST(PackingTest, CutsPaddingAtTheLimitOfTheUnpackedSize) {
  SealedStream stream;
  stream.add_input({generate_packets(1, 12'000, {.null_packet = 1})});
  ASSERT_EQ(stream.chunks.size(), 2U);
  EXPECT_EQ(stream.open_content(stream.chunks[1]).payload.size(),
            max_unpacked_size / packable_packet_size * packable_packet_size);
}

TEST(PackingTest, DeclaresOnlyTheSavingOfThePacketHeaders) {
  SealedStream stream;
  stream.add_input({generate_packets(1, 10 * packets_per_second, {.null_packet = 0.5})});
  EXPECT_EQ(stream.get_last_header().declared_mean_rate, guaranteed_rate);
  EXPECT_THAT(stream.log, testing::IsEmpty());
}

TEST(PackingTest, DeclaresMoreForAMinuteAfterTheStreamYieldsLess) {
  SealedStream stream;
  stream.add_input(
      {generate_packets(1, 3 * packets_per_second, {.stuffing = 0, .counter_error = 1})});
  EXPECT_GT(stream.get_last_header().declared_mean_rate, Bitrate::from_mbps(0.937));
  EXPECT_THAT(stream.log, testing::ElementsAre(testing::HasSubstr("instead of at least 2.13%")));

  stream.add_input({generate_packets(2, 50 * packets_per_second)});
  EXPECT_GT(stream.get_last_header().declared_mean_rate, guaranteed_rate);
  stream.add_input({generate_packets(3, 25 * packets_per_second)});
  EXPECT_EQ(stream.get_last_header().declared_mean_rate, guaranteed_rate);
  EXPECT_EQ(stream.log.size(), 2U);
}

TEST(PackingTest, DeclaresTheRateOfLongPreamblesWithoutAnAlarm) {
  for (const std::size_t packet_rate : {packets_per_second, packets_per_second / 5}) {
    for (const std::size_t preamble_packet_count : {40, 100}) {  // Packed and unpacked.
      SealedStream stream;
      stream.add_paced_input(packet_rate, preamble_packet_count);
      const double expected_rate = guaranteed_rate.get_bytes_per_second() +
                                   (184 * static_cast<double>(preamble_packet_count));
      const double rate = stream.get_last_header().declared_mean_rate.get_bytes_per_second();
      EXPECT_GE(rate, expected_rate) << packet_rate;
      EXPECT_LT(rate, 1.1 * expected_rate) << packet_rate;  // A window can have one more preamble.
      EXPECT_THAT(stream.log, testing::IsEmpty());
    }
  }
}

TEST(PackingTest, ChangesNothingForOtherPayloadsOrIfDisabled) {
  for (const auto& [pack_chunks, alignment] : {std::pair{true, 1}, {false, 188}}) {
    SealedStream stream({.pack_chunks = pack_chunks}, alignment);
    stream.add_input({generate_packets(1, 3 * packets_per_second)});
    EXPECT_EQ(stream.get_last_header().packing, Packing::none);
    EXPECT_EQ(stream.get_last_header().declared_mean_rate, declared_rate);
    EXPECT_THAT(stream.log, testing::IsEmpty());
  }
}

TEST(PackingTest, OpensZstdPayloadsOnlyFromTheLog) {
  const Bytes payload = generate_packets(1, 100, {.null_packet = 0.5});
  Bytes frame(ZSTD_compressBound(payload.size()));
  frame.resize(ZSTD_compress(frame.data(), frame.size(), payload.data(), payload.size(), 1));
  const auto seal_frame = [&] {
    return seal_chunk({.packing = Packing::zstd}, Bytes(188), frame, {}, {});
  };
  Bytes buffer;
  EXPECT_TRUE(std::ranges::equal(open_logged_payload(seal_frame(), {}, buffer).value(), payload));
  EXPECT_FALSE(open_chunk(seal_frame(), {}, buffer));
  frame.pop_back();
  EXPECT_FALSE(open_logged_payload(seal_frame(), {}, buffer));
}

}  // namespace
}  // namespace fogrelay::origin
