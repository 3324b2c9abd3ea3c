#include "media/playback/page/caption_log.h"

#include <gmock/gmock.h>

#include <bit>

namespace fogrelay::playback {
namespace {

// CEA-608 commands.
const std::string resume_caption_loading = {0x14, 0x20};
const std::string roll_up_two_rows = {0x14, 0x25};
const std::string erase_display = {0x14, 0x2c};
const std::string end_of_caption = {0x14, 0x2f};
const std::string row_14_in_italics = {0x14, 0x4e};
const std::string row_15 = {0x14, 0x70};

std::uint8_t add_parity(std::uint8_t value) {
  return std::popcount(value) % 2 == 0 ? value | 0x80 : value;
}

class CaptionLogTest : public testing::Test {
 protected:
  // Sends one byte pair per frame. The decoding order swaps each two frames.
  void send_bytes(std::string bytes, int field_index = 0) {
    bytes.resize((bytes.size() / 4 * 4) + 24);
    for (std::size_t index = 0; index < bytes.size() / 2; ++index, ++frame_index) {
      const std::size_t offset = 2 * (index ^ 1);
      log.add_frames(
          {.video = {.dts = 3600 * frame_index,
                     .pts = 3600 * ((frame_index ^ 1) + 1),
                     .duration = 3600,
                     .caption_data = {static_cast<std::uint8_t>(0xfc | field_index),
                                      add_parity(bytes[offset]), add_parity(bytes[offset + 1])}},
           .capture_time = 40ms * frame_index});
    }
  }
  const Caption& get_last_caption(const std::string& channel_name) {
    return log.get_captions().at(channel_name).back();
  }

  CaptionLog log;
  std::int64_t frame_index = 0;
};

TEST_F(CaptionLogTest, PopOnCaptionAppearsAsPlainTextAtItsFrameAndIsErased) {
  send_bytes(resume_caption_loading + row_14_in_italics + "Go, go" + row_15 + "2-1!" +
             end_of_caption);
  EXPECT_EQ(get_last_caption("CC1").text, "Go, go\n2-1!");
  EXPECT_EQ(get_last_caption("CC1").origin_time, 9 * 40ms);
  send_bytes(erase_display);
  EXPECT_EQ(get_last_caption("CC1").text, "");
}

TEST_F(CaptionLogTest, ListsOnlyChannelsWithText) {
  send_bytes(erase_display);
  send_bytes(roll_up_two_rows + row_15 + "Gol!", 1);
  EXPECT_EQ(get_last_caption("CC3").text, "Gol!");
  EXPECT_FALSE(log.get_captions().contains("CC1"));
}

TEST_F(CaptionLogTest, OmitsTheOtherServicesOfAField) {
  const std::string program_data = "\x01\x03name\x0f\x1d";
  const std::string second_channel = "\x1c\x25otra";
  const std::string text_service = "\x14\x2atext";
  send_bytes(roll_up_two_rows + row_15 + "Go" + program_data + roll_up_two_rows + "al" +
                 second_channel + roll_up_two_rows + "!!" + text_service,
             1);
  EXPECT_EQ(get_last_caption("CC3").text, "Goal!!");
  send_bytes(erase_display, 1);
  EXPECT_EQ(get_last_caption("CC3").text, "");
}

TEST_F(CaptionLogTest, ADiscontinuityErasesTheCaptionAndTheDecodersMemory) {
  send_bytes(roll_up_two_rows + row_15 + "Full time.");
  log.add_frames({.video = {.is_discontinuity = true}});
  EXPECT_EQ(get_last_caption("CC1").text, "");
  send_bytes(roll_up_two_rows + row_15 + "Hi");
  EXPECT_EQ(get_last_caption("CC1").text, "Hi");
}

TEST_F(CaptionLogTest, ACaptionWithoutFurtherDataIsErasedAfter16Seconds) {
  const auto send_frames_without_data = [this](int count) {
    for (; count > 0; --count, ++frame_index) {
      log.add_frames({.video = {.dts = 3600 * frame_index}, .capture_time = 40ms * frame_index});
    }
  };
  send_bytes(roll_up_two_rows + row_15 + "Full time.");
  send_frames_without_data(15 * 25);
  EXPECT_EQ(get_last_caption("CC1").text, "Full time.");
  send_frames_without_data(25);
  EXPECT_EQ(get_last_caption("CC1").text, "");
  send_bytes(row_15 + "Hi");
  EXPECT_EQ(get_last_caption("CC1").text, "Hi");
}

TEST_F(CaptionLogTest, EachTwoCopiesOfAControlCodeApplyOnce) {
  const std::string backspace = "\x14\x21\x14\x21";
  const std::string music_note = "\x11\x37\x11\x37";
  send_bytes(roll_up_two_rows + row_15 + "Score 12" + backspace + backspace + "45" + music_note +
             music_note);
  EXPECT_EQ(get_last_caption("CC1").text, "Score 45\u266a\u266a");
}

TEST_F(CaptionLogTest, TheLastCharactersAppearAlthoughLaterFramesHaveNoData) {
  for (const std::string& pair : std::vector<std::string>{roll_up_two_rows, row_15, "Go", "al"}) {
    log.add_frames({.video = {.caption_data = {0xfc, add_parity(pair[0]), add_parity(pair[1])}}});
  }
  log.add_frames({.video = {.dts = 90000, .pts = 90000}});
  EXPECT_EQ(get_last_caption("CC1").text, "Goal");
}

TEST_F(CaptionLogTest, KeepsABoundedHistory) {
  const std::string caption = resume_caption_loading + row_15 + "Goal" + end_of_caption;
  for (int index = 0; index < 100; ++index) send_bytes(caption);
  EXPECT_EQ(log.get_captions().at("CC1").size(), 32);
}

}  // namespace
}  // namespace fogrelay::playback
