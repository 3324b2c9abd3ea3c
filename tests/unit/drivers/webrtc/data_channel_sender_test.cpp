#include "drivers/webrtc/data_channel_sender.h"

#include <gmock/gmock.h>

#include "base/byte_writer.h"
#include "drivers/webrtc/sctp_receiver.h"
#include "testing/webrtc_client/webrtc_client.h"

namespace fogrelay::webrtc {
namespace {

class DataChannelSenderTest : public testing::Test {
 protected:
  Bytes send_message(ByteView message) {
    Bytes buffer(message.size() + data_channel_overhead);
    buffer.resize(sender.write_message(message, buffer).size());
    return buffer;
  }

  void send_messages(int count) {
    for (; count > 0; --count) send_message(Bytes{1});
  }

  // `received_offset` ends the only gap block. Returns the number in the FORWARD TSN, if any.
  std::optional<std::uint32_t> acknowledge_messages(std::uint32_t cumulative_number,
                                                    std::uint16_t received_offset = 0) {
    Bytes value;
    append_integer<std::uint64_t>(value, std::uint64_t{cumulative_number} << 32);
    append_integer<std::uint32_t>(value, received_offset > 0 ? 1U << 16 : 0);
    if (received_offset > 0) append_integer<std::uint32_t>(value, 2U << 16 | received_offset);
    const auto reply = sender.handle_packet(webrtc_client::write_sctp_packet(3, 0, value));
    if (!reply) return std::nullopt;
    EXPECT_EQ(reply->at(12), 192);
    return read_big_endian<std::uint32_t>(&reply->at(16));
  }

  RecordCipher cipher{{}, {}};
  DataChannelSender sender{cipher, 0};
};

TEST_F(DataChannelSenderTest, AddsAtMostTheChargedOverheadToMessagesOfEverySize) {
  SctpReceiver receiver;
  for (std::size_t size = 1; size <= max_datagram_size - data_channel_overhead; ++size) {
    const Bytes message(size, static_cast<std::uint8_t>(size));
    const Bytes datagram = send_message(message);
    ASSERT_EQ(datagram.size(), data_channel_overhead - 3 + pad_to_word(size));
    ByteView input = datagram;
    const Bytes packet = cipher.open_record(take_record(input).value()).value();
    ASSERT_THAT(receiver.handle_packet(packet).messages, testing::ElementsAre(message));
  }
}

TEST_F(DataChannelSenderTest, SharesTheRecordNumbersWithTheConnection) {
  Bytes datagram = send_message(Bytes{1});
  cipher.seal_record(RecordType::application_data, Bytes{2}, datagram);
  ByteView input = datagram;
  const std::uint64_t first_number = take_record(input).value().number;
  EXPECT_EQ(take_record(input).value().number, first_number + 1);
}

TEST_F(DataChannelSenderTest, AbandonsAMessageThatSixteenOthersHaveOvertaken) {
  send_messages(100);
  EXPECT_EQ(acknowledge_messages(10), std::nullopt);
  EXPECT_EQ(acknowledge_messages(10, 16), std::nullopt);
  EXPECT_EQ(acknowledge_messages(10, 17), 11);
  EXPECT_EQ(acknowledge_messages(10, 32), std::nullopt);
  EXPECT_EQ(acknowledge_messages(10, 33), 27);  // The first FORWARD TSN was lost.
  EXPECT_EQ(acknowledge_messages(43), std::nullopt);
}

TEST_F(DataChannelSenderTest, AbandonsTheMessagesOfAnOutageButNoUnsentOne) {
  send_messages(5000);
  EXPECT_EQ(acknowledge_messages(10), 5000 - 1024);
  EXPECT_EQ(acknowledge_messages(4900, 60'000), 5000 - 16);
  EXPECT_EQ(acknowledge_messages(6000, 100), std::nullopt);
}

}  // namespace
}  // namespace fogrelay::webrtc
