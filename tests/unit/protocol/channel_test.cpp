#include "protocol/channel.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/credentials.h"
#include "protocol/messages.h"
#include "support/recording_network.h"

namespace fogrelay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ChannelTest : public testing::Test, public ChannelListener {
 protected:
  ChannelTest() {
    config.cluster_secret = expand_test_seed(1);
    restart_server();
    create_client(PeerRole::fog, issue_fog_token(config.cluster_secret, 42));
  }
  void handle_open(TimePoint /*now*/, PeerIndex /*peer*/) override { ++open_count; }
  void handle_close(TimePoint /*now*/, PeerIndex /*peer*/) override { --open_count; }
  void handle_message(TimePoint /*now*/, PeerIndex peer, ByteView message) override {
    requests.emplace_back(to_string_view(message));
    server->send_message(peer, to_byte_view("reply"));
  }
  void restart_server() {
    server = std::make_unique<ChannelServer>(config, ChannelServerOptions{.sends_probes = true},
                                             server_network, *this, random);
  }
  void create_client(PeerRole role, const std::string& token) {
    identity = std::make_unique<ClientIdentity>(
        role, token, derive_server_public_key(config.cluster_secret), random);
    client = std::make_unique<ChannelClient>(*identity, client_network, Address::from_ipv4(1, 1));
  }
  void exchange_message(std::string_view message) {
    client->send_message(now, to_byte_view(message));
    while (!client_network.datagrams.empty()) {
      for (const SentDatagram& datagram : client_network.take_datagrams()) {
        client_datagrams.push_back(datagram.bytes);
        server->handle_datagram(now, client_address, datagram.bytes);
      }
      for (const SentDatagram& datagram : server_network.take_datagrams()) {
        if (client->handle_datagram(now, datagram.bytes)) ++reply_count;
      }
    }
  }

  TimePoint now{100s};
  Random random{expand_test_seed(2)};
  ServerConfig config;
  RecordingNetwork server_network;
  RecordingNetwork client_network;
  std::unique_ptr<ChannelServer> server;
  std::unique_ptr<ClientIdentity> identity;
  std::unique_ptr<ChannelClient> client;
  Address client_address = Address::from_ipv4(2, 2);
  std::vector<Bytes> client_datagrams;
  std::vector<std::string> requests;
  int open_count = 0;
  int reply_count = 0;
};

TEST_F(ChannelTest, DeliversMessagesAndIdentifiesThePeer) {
  exchange_message("first");
  exchange_message("second");
  EXPECT_THAT(requests, ElementsAre("first", "second"));
  EXPECT_EQ(reply_count, 2);
  EXPECT_EQ(server->get_peer(0).id, 42);
  EXPECT_EQ(client->get_observed_address(), client_address);
  EXPECT_TRUE(client->has_received_probe());
}

TEST_F(ChannelTest, DeniesAForgedTokenAndATokenForAnotherRole) {
  const std::vector<std::pair<PeerRole, std::string>> cases{
      {PeerRole::fog, issue_fog_token(expand_test_seed(3), 42)},
      {PeerRole::server, issue_fog_token(config.cluster_secret, 42)},
      {PeerRole::viewer, derive_server_token(config.cluster_secret)}};
  for (const auto& [role, token] : cases) {
    create_client(role, token);
    exchange_message("request");
    EXPECT_TRUE(client->is_denied());
  }
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_EQ(open_count, 0);
}

TEST_F(ChannelTest, IgnoresReplaysAndNeverAmplifiesToAnotherAddress) {
  exchange_message("first");
  exchange_message("second");
  const Address stranger = Address::from_ipv4(3, 3);
  for (const Bytes& datagram : client_datagrams) {
    server->handle_datagram(now, client_address, datagram);
    server_network.take_datagrams();
    server->handle_datagram(now, stranger, datagram);
    std::size_t reply_size = 0;
    for (const SentDatagram& reply : server_network.take_datagrams()) {
      reply_size += reply.bytes.size() + stranger.get_wire_overhead();
    }
    EXPECT_LE(reply_size, datagram.size() + stranger.get_wire_overhead());
  }
  EXPECT_THAT(requests, ElementsAre("first", "second"));
  EXPECT_EQ(open_count, 1);
}

TEST_F(ChannelTest, ReconnectsAfterAServerRestartOrANewClientAddress) {
  exchange_message("first");
  restart_server();
  exchange_message("lost");
  exchange_message("second");
  client_address.port = 9;
  exchange_message("lost");
  exchange_message("third");
  EXPECT_THAT(requests, ElementsAre("first", "second", "third"));
  EXPECT_EQ(client->get_generation(), 2);
}

TEST_F(ChannelTest, ClosesAnIdleChannelButNotBecauseOfItsOwnPause) {
  exchange_message("first");
  server->close_idle_channels(now);
  now += 60s;
  server->close_idle_channels(now);
  EXPECT_EQ(open_count, 1);
  for (int second = 0; second < 7; ++second) server->close_idle_channels(now += 1s);
  EXPECT_EQ(open_count, 0);
}

TEST(LeaseTest, IsValidOnlyForItsViewerUntilItsExpiry) {
  const Key256 secret = expand_test_seed(1);
  Bytes lease = issue_lease(secret, 7, 100s);
  EXPECT_TRUE(verify_lease(secret, 7, lease, 99s));
  EXPECT_FALSE(verify_lease(secret, 7, lease, 100s));
  EXPECT_FALSE(verify_lease(secret, 8, lease, 99s));
  ++lease[3];
  EXPECT_FALSE(verify_lease(secret, 7, lease, 99s));
}

TEST(CodecTest, DecodesWhatItEncodesAndSkipsUnknownFields) {
  const Assignment assignment{
      .grants = {{.node_id = 3, .address = Address::from_ipv4(0x7f000001, 9), .key = {5}},
                 {.address = {.ip = {0x20, 1}, .port = 4}, .ticket = {.node_time = -5us}}}};
  const ByteView encoded = encode_control_message(assignment);
  Bytes bytes(encoded.begin(), encoded.end());
  bytes[1] += 2;
  bytes.insert(bytes.end(), {15 << 3, 1});
  const ControlMessage message = decode_control_message(bytes).value_or(ControlMessage{});
  const std::vector<FogGrant>& grants = std::get<Assignment>(message).grants;
  ASSERT_EQ(grants.size(), 2);
  EXPECT_EQ(grants[0].address, assignment.grants[0].address);
  EXPECT_EQ(grants[0].key, assignment.grants[0].key);
  EXPECT_EQ(grants[1].address, assignment.grants[1].address);
  EXPECT_EQ(grants[1].ticket.node_time, -5us);
  bytes.pop_back();
  EXPECT_FALSE(decode_control_message(bytes).has_value());
}

TEST(CodecTest, GivesEachFieldOfAMessageItsOwnNumber) {
  const auto check_message = []<typename Message>(const Message& message) {
    std::set<std::uint32_t> numbers;
    Message::visit_fields(message, [&](std::uint32_t number, const auto& /*field*/) {
      EXPECT_TRUE(numbers.insert(number).second) << typeid(Message).name() << " " << number;
    });
  };
  [&]<typename... Messages>(const std::variant<Messages...>& /*message*/) {
    (check_message(Messages{}), ...);
  }(ControlMessage{});
}

TEST(CodecTest, EncodesAMessageWithOnlyDefaultValues) {
  EXPECT_TRUE(decode_control_message(encode_control_message(SubscriptionUpdate{})).has_value());
  EXPECT_TRUE(decode_control_message(encode_control_message(Receipt{})).has_value());
}

}  // namespace
}  // namespace fogrelay
