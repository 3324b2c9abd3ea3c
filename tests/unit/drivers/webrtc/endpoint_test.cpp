#include "drivers/webrtc/endpoint.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "base/peer_prefetcher.h"
#include "drivers/webrtc/connection_table.h"
#include "drivers/webrtc/gcm/gcm_sender.h"
#include "drivers/webrtc/setup_retries.h"
#include "drivers/webrtc/stun.h"
#include "policy/browser_cost.h"
#include "policy/reachability.h"
#include "support/hex.h"
#include "support/recording_network.h"
#include "testing/webrtc_client/webrtc_client.h"
#include "transport/site_probe.h"

namespace fogrelay::webrtc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using webrtc_client::write_ice_check;

struct RecordingRole final : Node {
  void handle_datagram(TimePoint /*now*/, const Address& source, ByteView datagram) override {
    datagrams.emplace_back(source, Bytes{datagram.begin(), datagram.end()});
  }
  bool reserve_upload(TimePoint /*now*/, std::size_t wire_size, TrafficClass kind) override {
    reserved_sizes[kind] += wire_size;
    return has_upload;
  }
  void handle_timeout(TimePoint /*now*/) override {}
  [[nodiscard]] TimePoint get_next_timeout() const override { return infinite_future; }
  void shut_down(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

  std::vector<std::pair<Address, Bytes>> datagrams;
  std::map<TrafficClass, std::size_t> reserved_sizes;
  bool has_upload = true;
};

struct Browser {
  Browser(const Address& address, bool has_large_hello,
          std::uint16_t stream_id = webrtc_client::opus_payload_type)
      : address(address),
        client(uplink, {}, {.has_large_hello = has_large_hello, .stream_id = stream_id}) {}

  Address address;
  Address role_address{address.ip, address.port, Transport::webrtc};
  RecordingNetwork uplink;
  webrtc_client::WebRtcClient client;
  std::vector<Bytes> datagrams;
};

class EndpointTest : public testing::Test, MetricSink {
 protected:
  EndpointTest() { start_endpoint({.execute_task = run_inline}); }

  static void run_inline(HandshakeTask task) { task(); }

  void start_endpoint(const EndpointOptions& options) {
    endpoint = create_endpoint(options, network);
    endpoint->set_role(role);
  }

  Browser& add_browser(std::uint32_t ip, bool has_large_hello = true) {
    return browsers.emplace_back(Address::from_ipv4(ip, 1000 + browsers.size()), has_large_hello);
  }

  void deliver_uplink(Browser& browser) {
    for (const SentDatagram& datagram : browser.uplink.take_datagrams()) {
      endpoint->handle_datagram(now, browser.address, datagram.bytes);
    }
    for (int count = 0; count < 2; ++count) endpoint->handle_timeout(now += 1ms);
  }

  void run_round_trips(Browser& browser, int count = 1) {
    for (; count > 0; --count) {
      deliver_uplink(browser);
      for (const SentDatagram& datagram : network.take_datagrams()) {
        ASSERT_EQ(datagram.destination, browser.address);
        sent_wire_size += datagram.bytes.size() + ipv4_udp_overhead;
        if (const auto content = browser.client.handle_datagram(datagram.bytes)) {
          browser.datagrams.emplace_back(content->begin(), content->end());
        }
      }
    }
  }

  Browser& connect_browser(std::uint32_t ip = 1) {
    Browser& browser = add_browser(ip);
    run_round_trips(browser, 4);
    return browser;
  }

  // Sends what marks a connection as served, and returns true if it arrives.
  bool serve_browser(Browser& browser) {
    endpoint->send(browser.role_address, sealed_reply, {});
    run_round_trips(browser);
    return std::exchange(browser.datagrams, {}) == std::vector<Bytes>{sealed_reply};
  }

  double get_metric(const std::string& name) {
    endpoint->collect_metrics(*this);
    return metrics.at(name);
  }
  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    metrics[std::string{name}] = value;
  }

  const Bytes sealed_reply = Bytes(40, static_cast<std::uint8_t>(PacketType::sealed_reply));
  TimePoint now{100s};
  RecordingNetwork network;
  RecordingRole role;
  std::unique_ptr<NodeProxy> endpoint;
  std::deque<Browser> browsers;
  std::size_t sent_wire_size = 0;
  std::map<std::string, double> metrics;
};

TEST_F(EndpointTest, PresentsTheCertificateThatPagesExpect) {
  const Browser& browser = connect_browser();
  ASSERT_TRUE(browser.client.is_open());
  EXPECT_THAT(browser.client.get_fingerprint(),
              testing::ElementsAreArray(
                  decode_hex("88DC8F77B27EF0C88B77EEF90AEB6E971C255B515A757097F2FE3918E2BAFC97")));
}

class SrtpProfileTest : public EndpointTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(UsesGcm, SrtpProfileTest, testing::Bool());

TEST_P(SrtpProfileTest, CarriesDatagramsOfEverySizeAcrossTheRtpSequenceRollover) {
  start_endpoint(
      {.execute_task = run_inline, .create_gcm_sender = GetParam() ? create_gcm_sender : nullptr});
  Browser& browser = connect_browser();
  browser.client.send_datagram(sealed_reply);  // It names the payload type.
  run_round_trips(browser);
  const std::size_t limit = endpoint->get_datagram_limit(browser.role_address);
  for (std::size_t index = 0; index < 66'000; ++index) {
    const Bytes datagram(std::max(min_rtp_datagram_size, index <= limit ? index : 0),
                         0x50 + index % 16);
    endpoint->send(browser.role_address, ByteView{datagram}.first(1),
                   ByteView{datagram}.subspan(1));
    run_round_trips(browser);
    ASSERT_EQ(std::exchange(browser.datagrams, {}), std::vector<Bytes>{datagram}) << index;
    if (index % 1000 == 0) browser.uplink.send({}, write_ice_check(), {});
  }
}

TEST_F(EndpointTest, PassesNativeDatagramsOnAndAuthenticBrowserMessagesOnce) {
  Browser& browser = connect_browser();
  browser.client.send_datagram(Bytes{0x50, 1});
  Bytes record = browser.uplink.take_datagrams().at(0).bytes;
  for (int count = 0; count < 4; ++count) {
    record.back() ^= 1U;
    endpoint->handle_datagram(now, browser.address, record);
  }
  endpoint->handle_datagram(now, browser.address, Bytes{0x50, 2});
  EXPECT_THAT(role.datagrams, ElementsAre(Pair(browser.role_address, Bytes{0x50, 1}),
                                          Pair(browser.address, Bytes{0x50, 2})));
}

TEST_F(EndpointTest, SendsToTheBrowsersOfAnotherEndpointOfItsGroup) {
  const auto group = std::make_shared<EndpointGroup>();
  start_endpoint({.execute_task = run_inline, .group = group});
  Browser& browser = connect_browser();
  browser.client.send_datagram(sealed_reply);
  run_round_trips(browser);
  create_endpoint({.group = group}, network)->send(browser.role_address, sealed_reply, {});
  run_round_trips(browser);
  EXPECT_THAT(browser.datagrams, ElementsAre(sealed_reply));
}

TEST_F(EndpointTest, DelaysAcknowledgementsExceptForTheFirstAndForMuchData) {
  start_endpoint({.execute_task = run_inline, .acknowledgement_delay = 200ms});
  Browser& browser = connect_browser();
  const auto count_acknowledgements = [&](std::size_t message_count, std::size_t size) {
    for (; message_count > 0; --message_count) browser.client.send_datagram(Bytes(size, 0x50));
    deliver_uplink(browser);
    return network.take_datagrams().size();
  };
  EXPECT_EQ(count_acknowledgements(1, 40), 1);
  const TimePoint send_time = now;
  EXPECT_EQ(count_acknowledgements(4, 40), 0);
  EXPECT_EQ(role.datagrams.size(), 5);
  EXPECT_EQ(endpoint->get_next_timeout(), send_time + 200ms);
  now = send_time + 200ms;
  EXPECT_EQ(count_acknowledgements(0, 0), 1);
  EXPECT_EQ(count_acknowledgements(1, 700), 1);
}

TEST_F(EndpointTest, SendsADelayedAcknowledgementOnceAfterTheNextDatagramsAndChargesIt) {
  start_endpoint({.execute_task = run_inline, .acknowledgement_delay = 200ms});
  Browser& browser = connect_browser();
  const auto send_request = [&] {
    browser.client.send_datagram(Bytes(40, 0x50));
    deliver_uplink(browser);
  };
  const auto send_replies = [&] {
    endpoint->send_in_background(0, [&](Network& task_network) {
      for (int count = 0; count < 2; ++count)
        task_network.send(browser.role_address, sealed_reply, {});
    });
  };
  const auto take_sizes = [&](Duration duration) {
    endpoint->handle_timeout(now += duration);
    std::vector<std::size_t> sizes;
    for (const SentDatagram& datagram : network.take_datagrams())
      sizes.push_back(datagram.bytes.size());
    return sizes;
  };
  const std::size_t reply_size = sealed_reply.size() + srtp_overhead;
  const std::size_t acknowledgement_size = sizeof(RtpStream::Acknowledgement);
  send_request();
  EXPECT_THAT(take_sizes(0ms), ElementsAre(acknowledgement_size));

  send_request();
  send_replies();
  send_replies();
  EXPECT_THAT(take_sizes(200ms),
              ElementsAre(reply_size, reply_size, acknowledgement_size, reply_size, reply_size));
  EXPECT_EQ(role.reserved_sizes[TrafficClass::stream], sctp_acknowledgement_size);

  // The timer covers a request after the last reply.
  send_request();
  send_replies();
  send_request();
  EXPECT_THAT(take_sizes(0ms), ElementsAre(reply_size, reply_size, acknowledgement_size));
  EXPECT_THAT(take_sizes(200ms), ElementsAre(acknowledgement_size));
  send_replies();
  EXPECT_THAT(take_sizes(200ms), ElementsAre(reply_size, reply_size));
}

TEST_F(EndpointTest, SendsEachDatagramOnItsOwnStreamWhateverWasPrefetched) {
  Browser& first = connect_browser();
  Browser& second = connect_browser();
  const Address unknown{{}, 1, Transport::webrtc};
  for (Browser* browser : {&first, &second}) {
    browser->client.send_datagram(sealed_reply);
    run_round_trips(*browser);
  }
  for (const std::vector<Address>& peers : std::vector<std::vector<Address>>{
           {second.role_address, second.address, unknown, first.role_address},
           {first.role_address, second.role_address},
           {unknown}}) {
    endpoint->send_in_background(0, [&](Network& task_network) {
      dynamic_cast<PeerPrefetcher&>(task_network).prefetch_peers(peers);
      for (const Address& destination : {second.role_address, unknown, first.role_address})
        task_network.send(destination, sealed_reply, {});
    });
    const std::vector<SentDatagram> datagrams = network.take_datagrams();
    ASSERT_EQ(datagrams.size(), 2);
    EXPECT_THAT(second.client.handle_datagram(datagrams[0].bytes),
                testing::Optional(testing::ElementsAreArray(sealed_reply)));
    EXPECT_THAT(first.client.handle_datagram(datagrams[1].bytes),
                testing::Optional(testing::ElementsAreArray(sealed_reply)));
  }
}

TEST_F(EndpointTest, EncryptsTheDatagramsOfABackgroundTask) {
  Browser& browser = connect_browser();
  browser.client.send_datagram(sealed_reply);
  run_round_trips(browser);
  endpoint->send_in_background(0, [&](Network& task_network) {
    task_network.send({{}, 1, Transport::webrtc}, sealed_reply, {});
    task_network.send(browser.role_address, sealed_reply, {});
  });
  run_round_trips(browser);
  EXPECT_THAT(browser.datagrams, ElementsAre(sealed_reply));
}

TEST_F(EndpointTest, SendsOnTheDataChannelOfABrowserThatSelectsItWithinTheChargedSize) {
  start_endpoint({.execute_task = run_inline, .create_gcm_sender = create_gcm_sender});
  Browser& browser = browsers.emplace_back(Address::from_ipv4(1, 1), true, data_channel_stream_id);
  run_round_trips(browser, 4);
  browser.client.send_datagram(sealed_reply);
  browser.client.send_datagram(echo_request);
  run_round_trips(browser);
  const Address address{browser.address.ip, 1, Transport::data_channel};
  EXPECT_THAT(role.datagrams, ElementsAre(Pair(address, sealed_reply)));
  EXPECT_THAT(browser.datagrams, ElementsAre(testing::ElementsAreArray(echo_request)));
  browser.datagrams.clear();
  for (std::size_t size = 9; size <= endpoint->get_datagram_limit(address); ++size) {
    const Bytes datagram(size, 0x50);
    sent_wire_size = 0;
    endpoint->send_in_background(0, [&](Network& task) { task.send(address, datagram, {}); });
    run_round_trips(browser);
    ASSERT_EQ(std::exchange(browser.datagrams, {}), std::vector<Bytes>{datagram});
    ASSERT_LE(size + address.get_wire_overhead() - sent_wire_size, 3);
  }
  EXPECT_EQ(role.reserved_sizes[TrafficClass::stream], 0);
}

TEST_F(EndpointTest, ChargesTheLongerTagOfGcmToTheRole) {
  start_endpoint({.execute_task = run_inline, .create_gcm_sender = create_gcm_sender});
  Browser& browser = connect_browser();
  endpoint->send(browser.role_address, sealed_reply, {});
  endpoint->send_in_background(
      0, [&](Network& task_network) { task_network.send(browser.role_address, sealed_reply, {}); });
  endpoint->handle_timeout(now);
  EXPECT_EQ(network.datagrams.at(1).bytes.size(),
            sealed_reply.size() + srtp_overhead + gcm_surcharge);
  EXPECT_EQ(role.reserved_sizes[TrafficClass::stream], 2 * gcm_surcharge);
}

TEST_F(EndpointTest, GivesAFloodFromAServedAddressOnlyTheUploadOfStrangers) {
  Browser& browser = connect_browser();
  endpoint->send(browser.role_address, sealed_reply, {});
  for (int count = 0; count < 1000; ++count)
    endpoint->handle_datagram(now, browser.address, write_ice_check());
  EXPECT_EQ(role.reserved_sizes[TrafficClass::control], 100 * consent_response_size);
}

TEST_F(EndpointTest, RepeatsEachLostFlightWhenTheBrowserRepeatsItsOwn) {
  Browser& browser = add_browser(1, false);
  for (int flight_index = 0; flight_index < 3; ++flight_index) {
    const std::vector<SentDatagram> flight = browser.uplink.datagrams;
    deliver_uplink(browser);
    EXPECT_EQ(network.take_datagrams().size(), 1);
    browser.uplink.datagrams = flight;
    run_round_trips(browser);
  }
  run_round_trips(browser);
  EXPECT_TRUE(browser.client.is_open());
}

TEST_F(EndpointTest, KeepsNoStateAndAmplifiesNothingForAShortHelloFromASpoofedAddress) {
  Browser& browser = add_browser(1, false);
  const Bytes first_hello = browser.uplink.datagrams.at(0).bytes;
  run_round_trips(browser);
  for (const Bytes& datagram :
       {write_ice_check(), first_hello, browser.uplink.datagrams.at(0).bytes}) {
    endpoint->handle_datagram(now, Address::from_ipv4(2, 2), datagram);
    ASSERT_EQ(network.datagrams.size(), 1);
    EXPECT_LE(network.take_datagrams()[0].bytes.size(), std::min<std::size_t>(64, datagram.size()));
  }
  now += 2 * DtlsAcceptor::cookie_interval;
  deliver_uplink(browser);
  EXPECT_EQ(get_metric("webrtc_pending_handshakes"), 0);
}

TEST_F(EndpointTest, AnswersOnlyOneOfTheHellosInADatagram) {
  for (const bool has_large_hello : {false, true}) {
    const Browser& browser = add_browser(1, has_large_hello);
    Bytes datagram;
    for (int count = 0; count < 6; ++count) {
      for (const SentDatagram& fragment : browser.uplink.datagrams) {
        datagram.insert(datagram.end(), fragment.bytes.begin(), fragment.bytes.end());
      }
    }
    endpoint->handle_datagram(now, browser.address, datagram);
    EXPECT_EQ(network.take_datagrams().size(), 1) << has_large_hello;
  }
}

TEST_F(EndpointTest, OpensInThreeRoundTripsWithoutAmplifyingALargeHello) {
  Browser& browser = add_browser(1);
  const std::size_t fragment_size = browser.uplink.datagrams.at(0).bytes.size();
  run_round_trips(browser);
  EXPECT_LE(sent_wire_size - ipv4_udp_overhead, std::min(fragment_size, max_hello_flight_size));
  run_round_trips(browser, 2);
  EXPECT_TRUE(browser.client.is_open());
}

TEST_F(EndpointTest, SpoofedLargeHellosHoldAQuarterOfTheLimitAndCostOthersOnlyACookie) {
  start_endpoint({.max_handshake_count = 8, .execute_task = run_inline});
  for (int count = 0; count < 20; ++count) run_round_trips(add_browser(1));
  EXPECT_EQ(get_metric("webrtc_pending_handshakes"), 2);
  EXPECT_EQ(get_metric("webrtc_cookie_demands_total"), 18);
  EXPECT_TRUE(connect_browser(1).client.is_open());
}

TEST_F(EndpointTest, CompletesNoHandshakeOfWhichAByteWasAltered) {
  // The offsets are in the hello's random, the client's public key, and its Finished.
  for (const auto& [flight_index, datagram_index] : {std::pair{0, 0}, {1, 0}, {1, 2}}) {
    Browser& browser = add_browser(1);
    run_round_trips(browser, flight_index);
    browser.uplink.datagrams.at(datagram_index).bytes.at(40) ^= 1U;
    run_round_trips(browser, 4);
    EXPECT_FALSE(browser.client.is_open());
  }
  EXPECT_EQ(get_metric("webrtc_handshakes_total"), 0);
}

TEST_F(EndpointTest, CompletesAHandshakeAfterAFewForgedFlights) {
  for (const auto& [forged_count, datagram_index] : {std::pair{1, 0}, {3, 2}, {4, 2}}) {
    Browser& browser = add_browser(1);
    run_round_trips(browser);
    const auto flight = browser.uplink.datagrams;
    for (int count = 0; count < forged_count; ++count) {
      browser.uplink.datagrams.at(datagram_index).bytes.at(40) ^= 1U;
      deliver_uplink(browser);
      browser.uplink.datagrams = flight;
    }
    run_round_trips(browser, 4);
    EXPECT_EQ(browser.client.is_open(), forged_count < 4);
  }
}

TEST_F(EndpointTest, AssemblesAFragmentedClientKeyExchange) {
  Browser& browser = add_browser(1);
  run_round_trips(browser);
  Bytes& datagram = browser.uplink.datagrams.at(0).bytes;
  ByteView remainder = datagram;
  const DtlsRecord record = take_record(remainder).value();
  Bytes records;
  for (const auto& [offset, size] : {std::pair<std::uint8_t, std::uint8_t>{20, 13}, {0, 22}}) {
    Bytes fragment{record.body.begin(), record.body.begin() + message_header_size};
    fragment[8] = offset;
    fragment[11] = size;
    std::ranges::copy(record.body.subspan(message_header_size + offset, size),
                      std::back_inserter(fragment));
    append_record(records, {record.type, record.version, record.number + offset, fragment});
  }
  datagram = records;
  run_round_trips(browser, 4);
  EXPECT_TRUE(browser.client.is_open());
}

TEST_F(EndpointTest, RecoversTheLossOfItsFinishedOrOfAnSctpPacketWithoutTheBrowsersTimer) {
  for (const int round_trip_count : {1, 2}) {
    for (const bool is_uplink_lost : {false, true}) {
      if (is_uplink_lost && round_trip_count == 1) continue;
      Browser& browser = add_browser(1);
      run_round_trips(browser, round_trip_count);
      if (!is_uplink_lost) deliver_uplink(browser);
      browser.uplink.datagrams.clear();
      network.datagrams.clear();
      now += SetupRetries::min_retry_interval;
      run_round_trips(browser, 3);
      EXPECT_TRUE(browser.client.is_open()) << round_trip_count << is_uplink_lost;
    }
  }
  endpoint->handle_timeout(now += 1s);
  EXPECT_THAT(network.datagrams, IsEmpty());
}

TEST_F(EndpointTest, LimitsUnfinishedHandshakesPerSourceAndInTotalUntilTheyExpire) {
  start_endpoint({.max_handshake_count = 8, .execute_task = run_inline});
  for (int count = 0; count < 3; ++count) run_round_trips(add_browser(1, false), 2);
  EXPECT_EQ(get_metric("webrtc_pending_handshakes"), 2);
  for (std::uint32_t ip = 2; ip < 10; ++ip) run_round_trips(add_browser(ip, false), 2);
  EXPECT_EQ(get_metric("webrtc_pending_handshakes"), 8);
  EXPECT_EQ(get_metric("webrtc_refused_handshakes_total"), 3);
  endpoint->handle_timeout(now += DtlsAcceptor::handshake_timeout);
  EXPECT_TRUE(connect_browser().client.is_open());
}

TEST_F(EndpointTest, StartsNoHandshakeWhileItsThreadsAreBehind) {
  std::vector<HandshakeTask> tasks;
  start_endpoint({.execute_task = [&](auto task) { tasks.push_back(std::move(task)); }});
  run_round_trips(add_browser(1), 2);
  now += DtlsAcceptor::max_task_delay;
  run_round_trips(add_browser(2), 2);
  EXPECT_EQ(tasks.size(), 1);
}

TEST_F(EndpointTest, EvictsOnlyConnectionsThatTheRoleDoesNotServe) {
  start_endpoint({.max_connection_count = 3, .max_unserved_count = 1, .execute_task = run_inline});
  const auto connect_and_serve = [&] {
    connect_browser().client.send_datagram(sealed_reply);
    run_round_trips(browsers.back());
    return serve_browser(browsers.back());
  };
  ASSERT_TRUE(connect_and_serve());
  for (int count = 0; count < 4; ++count) connect_browser();
  EXPECT_EQ(get_metric("webrtc_connections"), 2);
  for (const bool is_expected : {true, true, false}) EXPECT_EQ(connect_and_serve(), is_expected);
  EXPECT_TRUE(serve_browser(browsers.front()));
}

TEST_F(EndpointTest, RemovesAConnectionWhenItIsClosedOrItsConsentExpires) {
  connect_browser();
  const Browser& active_browser = connect_browser();
  connect_browser().client.close_connection();
  run_round_trips(browsers.back());
  EXPECT_EQ(get_metric("webrtc_connections"), 2);
  endpoint->handle_datagram(now += ConnectionTable::idle_timeout, active_browser.address,
                            write_ice_check());
  endpoint->handle_timeout(now);
  EXPECT_EQ(get_metric("webrtc_connections"), 1);
}

TEST_F(EndpointTest, CountsEachOfItsOwnPacketsAgainstTheUploadLimit) {
  Browser& browser = connect_browser();
  browser.client.send_datagram(echo_request);
  run_round_trips(browser);
  EXPECT_THAT(role.datagrams, IsEmpty());
  EXPECT_THAT(role.reserved_sizes,
              ElementsAre(Pair(TrafficClass::unauthenticated, sent_wire_size)));

  ASSERT_TRUE(serve_browser(browser));
  for (const std::size_t expected_size : {sctp_acknowledgement_size + consent_response_size, 0UL}) {
    role.has_upload = expected_size > 0;
    sent_wire_size = role.reserved_sizes[TrafficClass::control] = 0;
    browser.client.send_datagram(sealed_reply);
    browser.uplink.send({}, write_ice_check(), {});
    run_round_trips(browser);
    EXPECT_EQ(sent_wire_size, expected_size);
    EXPECT_EQ(role.reserved_sizes[TrafficClass::control],
              sctp_acknowledgement_size + consent_response_size);
  }
}

TEST_F(EndpointTest, OnlyASchedulerTakesTheTokenOfAnIceCheckAndFailsTheCheck) {
  for (const bool is_scheduler : {false, true}) {
    start_endpoint({.introduces_browsers = is_scheduler});
    endpoint->handle_datagram(now, Address::from_ipv4(1, 1), write_ice_check("fogr0aff:abcd"));
    EXPECT_EQ(network.take_datagrams().at(0).bytes[1], is_scheduler ? 0x11 : 0x01);
    endpoint->handle_datagram(now, Address::from_ipv4(1, 1), write_ice_check("fogr:abcd"));
    EXPECT_EQ(network.take_datagrams().at(0).bytes[1], 0x01);
  }
  EXPECT_THAT(role.datagrams, ElementsAre(Pair(Address::from_ipv4(1, 1), Bytes{0x5f, 0x0a, 0xff})));
}

TEST_F(EndpointTest, ASchedulerWritesAnIceCheckUnderTheBrowsersPassword) {
  start_endpoint({.introduces_browsers = true});
  const Address browser = Address::from_ipv4(1, 1);
  const Bytes filter_test = write_ice_check("fogr+secret:abcd");
  endpoint->handle_datagram(now, browser, filter_test);
  ASSERT_EQ(network.datagrams.size(), 1);
  const Bytes& check = network.datagrams[0].bytes;
  EXPECT_LE(check.size(), filter_test.size());
  EXPECT_EQ(parse_binding_request(check, "secret").value_or(BindingRequest{}).username,
            "abcd:fogr+secret");

  endpoint->handle_datagram(now, browser, write_ice_check("fogr0aff+secret:abcd"));
  ASSERT_EQ(role.datagrams.size(), 1);
  const ByteView forwarded_check = ByteView{role.datagrams[0].second}.subspan(3);
  EXPECT_EQ(parse_binding_request(forwarded_check, "secret").value_or(BindingRequest{}).username,
            "abcd:fogr0aff+secret");
}

TEST_F(EndpointTest, OnlyASchedulerAnswersASiteQueryAndMapsThePortToTheSite) {
  const Bytes query = write_ice_check("site:abcd");
  start_endpoint({});
  endpoint->handle_datagram(now, Address::from_ipv4(1, 1), query);
  EXPECT_THAT(network.datagrams, IsEmpty());

  start_endpoint({.find_site_id = [](const Address& browser) {
    return browser.get_ipv4() == 1 ? std::optional{299U} : std::nullopt;
  }});
  const auto query_site_id = [&](std::uint32_t ip) {
    endpoint->handle_datagram(now, Address::from_ipv4(ip, 40'000), query);
    constexpr std::size_t port_offset = 26;  // In XOR-MAPPED-ADDRESS, the first attribute.
    const Bytes response = network.take_datagrams().at(0).bytes;
    return decode_site_port(read_big_endian<std::uint16_t>(&response.at(port_offset)) ^ 0x2112);
  };
  EXPECT_EQ(query_site_id(1), 299);
  EXPECT_EQ(query_site_id(2), std::nullopt);
  EXPECT_THAT(role.datagrams, IsEmpty());
}

TEST_F(EndpointTest, APeerCannotChooseTheBytesThatFollowItsToken) {
  start_endpoint({.execute_task = run_inline, .introduces_browsers = true});
  Browser& browser = connect_browser();
  const Bytes request(40, static_cast<std::uint8_t>(PacketType::introduction_request));
  browser.client.send_datagram(request);
  browser.uplink.send({}, request, {});
  const std::string long_token(2 * introduction_token_size + 2, 'a');
  browser.uplink.send({}, write_ice_check("fogr" + long_token + ":abcd"), {});
  run_round_trips(browser);
  EXPECT_THAT(role.datagrams, IsEmpty());
}

}  // namespace
}  // namespace fogrelay::webrtc
