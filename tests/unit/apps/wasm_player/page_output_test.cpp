#include "apps/wasm_player/page_output.h"

#include <gtest/gtest.h>

#include "unit/media/containers/ts_builder.h"

namespace fogrelay::wasm_player {
namespace {

// The bytes of all media segments.
Bytes& get_posted_bytes() {
  static Bytes bytes;
  return bytes;
}

std::vector<nlohmann::json>& get_messages() {
  static std::vector<nlohmann::json> messages;
  return messages;
}

const nlohmann::json& get_last_message() { return get_messages().back(); }

class PageOutputTest : public testing::Test {
 protected:
  PageOutputTest() { get_posted_bytes().clear(); }

  static Bytes create_frame(std::uint8_t index) {
    return containers::join_bytes(
        {index % 100 == 0 ? containers::h264_keyframe : containers::h264_predicted_slice,
         create_marker(index)});
  }
  static Bytes create_marker(std::uint8_t index) { return {'m', 'a', 'r', 'k', index, 0x80}; }
  static bool has_frame(std::uint8_t index) {
    return !std::ranges::search(get_posted_bytes(), create_marker(index)).empty();
  }

  // Each chunk has one frame, and the frame's index as its own. Every 100th is a keyframe.
  void play_frames(std::uint8_t first_index, std::uint8_t last_index) {
    for (std::uint8_t index = first_index; index <= last_index; ++index) {
      const std::int64_t pts = std::int64_t{1920} * index;
      const Bytes payload =
          containers::join_bytes({builder.build_tables(), builder.build_audio(pts),
                                  builder.build_video(pts, create_frame(index))});
      output.play_chunk(
          {.sequence = SequenceNumber::from_parts(2, index),
           .payload = payload,
           .random_access_offset = index % 100 == 0 ? std::optional(0U) : std::nullopt,
           .can_switch = can_switch,
           .frame_end_mask = frame_end_mask});
    }
  }

  bool can_switch = false;
  std::uint64_t frame_end_mask = ~std::uint64_t{1};  // The next frame has confirmed each end.
  containers::TsBuilder builder;
  PageOutput output{std::span<const std::string>{}};
};

TEST_F(PageOutputTest, ALateSkipReportLosesNoFrame) {
  play_frames(0, 49);
  output.report_skip(SequenceNumber::from_parts(1, 900), SkipReason::deadline);
  play_frames(50, 150);
  for (std::uint8_t index = 0; index <= 100; ++index) ASSERT_TRUE(has_frame(index)) << int{index};
}

TEST_F(PageOutputTest, AWholeFrameThatEndsTheChunkBeforeASkipIsShown) {
  play_frames(0, 49);
  output.report_skip(SequenceNumber::from_parts(2, 50), SkipReason::deadline);
  play_frames(51, 150);
  ASSERT_TRUE(has_frame(48));
  EXPECT_TRUE(has_frame(49));
}

TEST_F(PageOutputTest, AWholeFrameThatEndsTheChunkBeforeASkipIsShownInALadder) {
  can_switch = true;
  play_frames(0, 49);
  output.report_skip(SequenceNumber::from_parts(2, 50), SkipReason::deadline);
  play_frames(51, 150);
  EXPECT_TRUE(has_frame(49));
  EXPECT_FALSE(has_frame(51));
  EXPECT_TRUE(has_frame(100));
}

TEST_F(PageOutputTest, AFrameWhoseEndNoChunkConfirmsIsOmittedBeforeASkip) {
  play_frames(0, 9);
  for (std::uint32_t index = 10; index < 73; ++index) {  // The mask covers 62 skipped chunks.
    output.report_skip(SequenceNumber::from_parts(2, index), SkipReason::deadline);
  }
  play_frames(73, 150);
  EXPECT_TRUE(has_frame(8));
  EXPECT_FALSE(has_frame(9));
}

TEST_F(PageOutputTest, MpegTsOfAMatchEndsOnAWholeFrameAndTheNextStartsAtItsKeyframe) {
  output.select_transport_stream();
  play_frames(0, 9);
  output.report_notice(PlayerNotice::ended, "");
  play_frames(99, 102);
  EXPECT_TRUE(has_frame(8) && has_frame(100));
  EXPECT_FALSE(has_frame(9) || has_frame(99));
}

TEST_F(PageOutputTest, CmafStreamIsAnError) {
  output.play_chunk({.format = TrackFormat::cmaf});
  EXPECT_EQ(get_last_message()["type"], "error");
  EXPECT_NE(get_last_message().dump().find("this is a CMAF stream"), std::string::npos);
}

TEST_F(PageOutputTest, MpegTsStreamIsAnErrorForAGateway) {
  output.select_gateway(1s, 0s);
  play_frames(0, 0);
  EXPECT_NE(get_last_message().dump().find("this is an MPEG-TS stream"), std::string::npos);
}

TEST_F(PageOutputTest, GatewayLeavesAPlaylistReloadToTheCdnOnceThePlayerWaits) {
  output.select_gateway(1s, 0s);
  const Bytes document = cmaf::encode_document({"/a.m3u8", "#EXTM3U", {.sequence = 5}}, "");
  Bytes payload;
  append_object_record(payload, {.kind = RecordKind::document,
                                 .object_id = derive_object_id("/a.m3u8"),
                                 .body = document,
                                 .is_last = true});
  output.play_chunk({.payload = payload, .format = TrackFormat::cmaf});
  EXPECT_EQ(output.get_next_timeout(), TimePoint{} + 1s);
  output.handle_gateway_message({{"type", "request"},
                                 {"id", 7},
                                 {"target", "/a.m3u8?_HLS_msn=6"},
                                 {"query", {{"_HLS_msn", "6"}}},
                                 {"range", ""}});
  const auto count_answers = [] {
    return std::ranges::count(get_messages(),
                              nlohmann::json{{"type", "responseMissing"}, {"id", 7}});
  };
  EXPECT_EQ(count_answers(), 0);
  output.report_notice(PlayerNotice::waiting, "");
  EXPECT_EQ(count_answers(), 1);
}

TEST_F(PageOutputTest, GatewayServesNoPlaylistThatIsOlderThanThePlayersOwn) {
  output.select_gateway(1s, 0s);
  const auto store_playlist = [&](cmaf::DocumentVersion version) {
    const Bytes document = cmaf::encode_document({"/a.m3u8", "#EXTM3U", version}, "");
    Bytes payload;
    append_object_record(payload, {.kind = RecordKind::document,
                                   .object_id = derive_object_id("/a.m3u8"),
                                   .body = document,
                                   .is_last = true});
    output.play_chunk({.payload = payload, .format = TrackFormat::cmaf});
  };
  const auto request_playlist = [&](const nlohmann::json& query) {
    output.handle_gateway_message(
        {{"type", "request"}, {"id", 8}, {"target", "/a.m3u8"}, {"query", query}, {"range", ""}});
    return get_last_message()["type"];
  };
  const nlohmann::json no_query = nlohmann::json::object();
  store_playlist({.sequence = 5, .part_count = 1});
  request_playlist({{"_HLS_msn", "5"}, {"_HLS_part", "1"}});
  EXPECT_EQ(request_playlist(no_query), "responseEnd");
  request_playlist({{"_HLS_msn", "6"}, {"_HLS_part", "2"}});
  EXPECT_EQ(request_playlist(no_query), "responseMissing");
  store_playlist({.sequence = 6, .part_count = 1});
  EXPECT_EQ(request_playlist(no_query), "responseMissing");
  store_playlist({.sequence = 6, .part_count = 2});
  EXPECT_EQ(request_playlist(no_query), "responseEnd");
}

TEST_F(PageOutputTest, GatewayFallsBackBeforeTheBufferRunsOutButNotBeforeItsDelay) {
  output.select_gateway(1s, 750ms);
  output.play_chunk({.format = TrackFormat::cmaf});
  const auto get_timeout = [&](const nlohmann::json& seconds) {
    output.handle_gateway_message({{"type", "bufferLevel"}, {"seconds", seconds}});
    return output.get_next_timeout().time_since_epoch();
  };
  EXPECT_EQ(get_timeout(30), 1750ms);
  EXPECT_EQ(get_timeout(2), 1200ms);
  EXPECT_EQ(get_timeout(0), 750ms);
  EXPECT_EQ(get_timeout(nullptr), 1750ms);
}

TEST_F(PageOutputTest, HeldChunksRestartTheGatewaysFallbackTimeout) {
  output.select_gateway(1s, 0s);
  output.play_chunk({.format = TrackFormat::cmaf});
  get_messages().clear();
  for (TimePoint now{200ms}; now <= TimePoint{4s}; now += 200ms) {
    output.set_time(now);
    output.handle_timeout();
    ASSERT_EQ(output.describe_status()["interruption"], "");
    output.report_held_chunk();
  }
  EXPECT_EQ(get_messages(), std::vector<nlohmann::json>{});
  EXPECT_EQ(output.get_next_timeout(), TimePoint{5s});
}

}  // namespace

void post_message(const nlohmann::json& message, ByteView bytes) {
  get_messages().push_back(message);
  append_bytes(get_posted_bytes(), bytes);
}

}  // namespace fogrelay::wasm_player
