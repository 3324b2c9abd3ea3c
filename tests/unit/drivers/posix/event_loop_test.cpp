#include "drivers/posix/event_loop.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <deque>
#include <thread>

#include "base/input_deferral.h"
#include "drivers/posix/socket_address.h"
#include "drivers/posix/tcp_transport.h"

namespace fogrelay::posix {
namespace {

struct ScriptedNode final : Node {
  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    datagrams.emplace_back(datagram.begin(), datagram.end());
    arrival_times.push_back(now);
    if (react_to_datagram) react_to_datagram(source, datagram);
  }
  void handle_timeout(TimePoint /*now*/) override {
    timeout = infinite_future;
    react_to_timeout();
  }
  void handle_resume(TimePoint /*now*/, Duration pause_duration) override {
    if (datagrams.empty()) pause_before_input = std::max(pause_before_input, pause_duration);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override { return timeout; }
  [[nodiscard]] bool can_defer_input() const override { return defers_input; }
  bool reserve_upload(TimePoint /*now*/, std::size_t wire_size, TrafficClass /*kind*/) override {
    return wire_size != refused_size;
  }
  void shut_down(TimePoint /*now*/) override { is_shut_down = true; }
  [[nodiscard]] bool is_ready() const override { return true; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

  DatagramHandler react_to_datagram;
  std::function<void()> react_to_timeout;
  TimePoint timeout = infinite_future;
  std::vector<Bytes> datagrams;
  std::vector<TimePoint> arrival_times;
  Duration pause_before_input{};
  std::size_t refused_size = 0;
  bool defers_input = false;
  bool is_shut_down = false;
};

// Runs a node that echoes each datagram.
class EchoServer {
 public:
  explicit EchoServer(const EventLoopOptions& options) : loop_(options) {
    node_.react_to_datagram = [this](const Address& source, ByteView datagram) {
      loop_.get_network().send(source, datagram, {});
    };
    thread_ = std::jthread{[this] { loop_.run_node(node_); }};
  }
  ~EchoServer() { loop_.request_stop(); }

  [[nodiscard]] Address get_address(Transport transport) const {
    Address address = loop_.get_local_address();
    address.transport = transport;
    return address;
  }

 private:
  EventLoop loop_;
  ScriptedNode node_;
  std::jthread thread_;
};

FileDescriptor connect_tcp(const Address& address) {
  FileDescriptor descriptor{socket(AF_INET, SOCK_STREAM, 0)};
  const timeval timeout{.tv_sec = 10};
  setsockopt(descriptor.get_value(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  const SocketAddress destination = to_socket_address(address, AF_INET);
  check_system_call(connect(descriptor.get_value(), &destination.generic, destination.get_size()),
                    "connect");
  return descriptor;
}

// Returns fewer than `size` bytes if the peer closes the connection.
Bytes exchange_bytes(const FileDescriptor& connection, const Bytes& request, std::size_t size) {
  for (const std::uint8_t byte : request) send(connection.get_value(), &byte, 1, MSG_NOSIGNAL);
  Bytes reply(size);
  reply.resize(std::max<ssize_t>(recv(connection.get_value(), reply.data(), size, MSG_WAITALL), 0));
  return reply;
}

void queue_datagrams(const Address& destination, const std::vector<Bytes>& datagrams) {
  const UdpSocket source{Address::from_ipv4(0x7f000001, 0)};
  UdpSender sender;
  for (const Bytes& datagram : datagrams) {
    sender.queue_datagram(source, destination, datagram, {});
    sender.flush_datagrams();
  }
}

// Blocks the loop's thread for 100 ms while a datagram arrives. Returns the reported pause.
Duration block_event_loop(Duration timeout_delay) {
  EventLoop loop({});
  ScriptedNode node;
  node.react_to_timeout = [] {};
  node.react_to_datagram = [&](const Address&, ByteView) { loop.request_stop(); };
  loop.post([&](TimePoint now) {
    node.timeout = now + timeout_delay;
    queue_datagrams(loop.get_local_address(), {Bytes{1}});
    std::this_thread::sleep_for(100ms);
  });
  loop.run_node(node);
  return node.pause_before_input;
}

TEST(EventLoopTest, ReportsMissedTimeoutAsPauseBeforeQueuedInput) {
  EXPECT_GE(block_event_loop(10ms), 100ms);
}

TEST(EventLoopTest, ReportsNoPauseIfNoTimeoutWasMissed) { EXPECT_EQ(block_event_loop(60s), 0us); }

TEST(EventLoopTest, ShedsOnlyTheSheddableDatagramsOfABacklog) {
  const Bytes costly{0};
  const Bytes vital{1};
  EventLoop loop{{.get_backlog_tolerance = [&](ByteView datagram) {
    return datagram[0] == costly[0] ? SheddingRule{1ms} : SheddingRule{};
  }}};
  std::vector<Bytes> datagrams;
  while (datagrams.size() < 200) datagrams.insert(datagrams.end(), {costly, vital});
  queue_datagrams(loop.get_local_address(), datagrams);
  ScriptedNode node;
  node.react_to_datagram = [&](const Address& /*source*/, ByteView datagram) {
    if (datagram[0] == costly[0]) std::this_thread::sleep_for(1ms);
    if (std::ranges::count(node.datagrams, vital) == 100) loop.request_stop();
  };
  loop.run_node(node);
  EXPECT_EQ(std::ranges::count(node.datagrams, costly), 16);  // Those of the first read.
}

TEST(InputShedderTest, FloodOfAdmittedViewersHandshakesDisplacesNoJoin) {
  InputShedder shedder{[](ByteView datagram) {
    return SheddingRule{10ms, static_cast<HandshakeKind>(datagram[0])};
  }};
  const auto count_accepted = [&](TimePoint now, HandshakeKind kind) {
    return shedder.try_shed_datagram(now, Bytes{static_cast<std::uint8_t>(kind)}) ? 0 : 1;
  };
  shedder.record_read(TimePoint{}, /*has_backlog=*/true);
  int admitted_count = 0;
  int join_count = 0;
  for (int index = 0; index < 50'000; ++index) {
    const TimePoint now{1s + index * 20us};
    admitted_count += count_accepted(now, HandshakeKind::admitted_connect);
    if (index % 500 == 0) join_count += count_accepted(now, HandshakeKind::join_connect);
  }
  EXPECT_EQ(join_count, 100);
  EXPECT_GT(admitted_count, 300);
  EXPECT_LT(admitted_count, 500);
}

TEST(EventLoopTest, DefersADatagramToANearTimeoutAndPassesItsArrivalTime) {
  EventLoop loop{{.socket_options = {.records_arrival_time = true}}};
  ScriptedNode node;
  node.defers_input = true;
  node.timeout = get_monotonic_time();
  TimePoint send_time;
  std::size_t round_count = 0;
  bool has_arrival_time = false;
  node.react_to_datagram = [&](const Address&, ByteView) {
    EXPECT_GE(get_monotonic_time(), node.timeout);
    EXPECT_GE(node.arrival_times.back(), send_time);
    EXPECT_GE(node.arrival_times.back() + loop.get_input_age(), node.timeout);
    EXPECT_LE(node.arrival_times.back() + loop.get_input_age(), get_monotonic_time());
    has_arrival_time = node.arrival_times.back() < node.timeout;
  };
  // A loop that wakes too late, as on a busy machine, passes the present time instead.
  node.react_to_timeout = [&] {
    if (has_arrival_time || ++round_count == 100) return loop.request_stop();
    send_time = get_monotonic_time();
    loop.get_network().send(loop.get_local_address(), Bytes{1}, {});
    node.timeout = send_time + max_input_delay / 2;
  };
  loop.run_node(node);
  EXPECT_TRUE(has_arrival_time);
}

TEST(EventLoopTest, WakesForADatagramUnlessTheNodeDefersIt) {
  EventLoop loop{{}};
  queue_datagrams(loop.get_local_address(), {{1}});
  ScriptedNode node;
  const TimePoint timeout = node.timeout = get_monotonic_time() + 900ms;
  node.react_to_datagram = [&](const Address&, ByteView) { loop.request_stop(); };
  node.react_to_timeout = [] {};
  loop.run_node(node);
  EXPECT_THAT(node.arrival_times, testing::ElementsAre(testing::Lt(timeout)));
}

TEST(EventLoopTest, DeliversQueuedDatagramsBeforeATimeoutThatPassedInAPause) {
  EventLoop loop{{}};
  ScriptedNode node;
  std::size_t count_at_timeout = 0;
  // Without a pause, the loop would stop reading after 2 ms.
  node.react_to_datagram = [&](const Address& /*source*/, ByteView /*datagram*/) {
    if (node.datagrams.size() == 1) std::this_thread::sleep_for(5ms);
  };
  node.react_to_timeout = [&] {
    count_at_timeout = node.datagrams.size();
    loop.request_stop();
  };
  loop.post([&](TimePoint now) {
    node.timeout = now + 1ms;
    for (std::size_t size = 1; size <= 100; ++size) {
      queue_datagrams(loop.get_local_address(), {Bytes(size)});
    }
    std::this_thread::sleep_for(200ms);
  });
  loop.run_node(node);

  EXPECT_EQ(count_at_timeout, 100);
  EXPECT_TRUE(node.is_shut_down);
}

TEST(EventLoopTest, RunsTimeoutsWhileTheSocketNeverEmpties) {
  EventLoop loop{{}};
  ScriptedNode node;
  node.react_to_datagram = [&](const Address& source, ByteView datagram) {
    loop.get_network().send(source, datagram, {});
    if (node.datagrams.size() == 100) node.timeout = get_monotonic_time() + 20ms;
  };
  node.react_to_timeout = [&] { loop.request_stop(); };
  for (std::size_t size = 1; size <= 100; ++size) {
    loop.get_network().send(loop.get_local_address(), Bytes(size), {});
  }
  loop.run_node(node);
  EXPECT_GE(node.datagrams.size(), 100);
}

TEST(EventLoopTest, CallReturnsTheResultAndFailsWithoutARunningLoop) {
  EventLoop loop{{}};
  ScriptedNode node;
  int call_count = 0;
  const auto count_call = [&](TimePoint) { return ++call_count; };
  EXPECT_THROW(loop.call(count_call, 1ms), std::runtime_error);

  std::jthread thread{[&] { loop.run_node(node); }};
  EXPECT_EQ(loop.call(count_call, 30s), 1);
  EXPECT_THROW(loop.call([](TimePoint) { throw std::logic_error("test"); }, 30s), std::logic_error);
  loop.request_stop();
  thread.join();
  EXPECT_THROW(loop.call(count_call, 1h), std::runtime_error);
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, EchoesOverEachTransportAndAddressFamily) {
  for (const char* host : {"127.0.0.1:0", "[::1]:0"}) {
    for (const Transport transport : {Transport::udp, Transport::tcp}) {
      const EchoServer server{{.bind_address = *parse_address(host), .tcp_mode = TcpMode::listen}};
      EventLoop loop{{.bind_address = *parse_address(host), .tcp_mode = TcpMode::connect}};
      std::vector<Bytes> expected;
      for (std::size_t size = 1; size <= max_datagram_size; size += 31) {
        expected.emplace_back(size, static_cast<std::uint8_t>(size));
        loop.get_network().send(server.get_address(transport), expected.back(), {});
      }
      ScriptedNode node;
      node.timeout = get_monotonic_time() + 30s;
      node.react_to_timeout = [&] { loop.request_stop(); };
      node.react_to_datagram = [&](const Address& source, ByteView /*datagram*/) {
        EXPECT_EQ(source, server.get_address(transport));
        if (node.datagrams.size() == expected.size()) loop.request_stop();
      };
      loop.run_node(node);
      EXPECT_EQ(node.datagrams, expected) << host;
    }
  }
}

// Acknowledges each datagram with its first byte, which is also the size that it reserves, and
// passes the rest on.
struct AcknowledgingFilter final : NodeProxy {
  using NodeProxy::NodeProxy;
  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (datagram.size() < 2) throw std::length_error("the datagram has no content");
    if (reserve_upload(now, datagram[0], TrafficClass::control))
      send(source, datagram.first(1), {});
    NodeProxy::handle_datagram(now, source, datagram.subspan(1));
  }
};

constexpr std::uint8_t server_packet_type = 200;

// The parameter is EventLoopOptions::send_thread_count.
class InputFilterTest : public testing::TestWithParam<std::size_t> {
 protected:
  InputFilterTest() {
    std::vector<NodeProxy*> pointers;
    for (Network* network : loop.list_filter_networks())
      pointers.push_back(&filters.emplace_back(*network));
    loop.set_input_filters(pointers);
  }

  EventLoop loop{{.send_thread_count = GetParam(), .is_client_packet = [](std::uint8_t type) {
                    return type != server_packet_type;
                  }}};
  std::deque<AcknowledgingFilter> filters;
  ScriptedNode node;
};
INSTANTIATE_TEST_SUITE_P(Threads, InputFilterTest, testing::Values(0, 1, 3));

TEST_P(InputFilterTest, KeepsTheOrderAndSendsOnlyWhatTheNodeAllows) {
  const UdpSocket client{Address::from_ipv4(0x7f000001, 0)};
  UdpSender sender;
  node.refused_size = 32;
  std::vector<Bytes> expected_datagrams;
  Bytes expected_replies;
  for (std::uint8_t value = 1; value <= 100; ++value) {
    sender.queue_datagram(client, loop.get_local_address(), Bytes{value, value}, {});
    expected_datagrams.push_back({value});
    if (value != node.refused_size) expected_replies.push_back(value);
  }
  sender.flush_datagrams();
  node.react_to_datagram = [&](const Address&, ByteView) {
    if (node.datagrams.size() == expected_datagrams.size()) loop.request_stop();
  };
  loop.run_node(node);
  Bytes replies;
  UdpReceiver receiver;
  while (replies.size() < expected_replies.size()) {
    receiver.receive_datagrams(
        client, [&](const Address&, ByteView reply) { replies.push_back(reply[0]); });
  }
  EXPECT_EQ(node.datagrams, expected_datagrams);
  EXPECT_EQ(replies, expected_replies);
}

TEST_P(InputFilterTest, DeliversQueuedDatagramsBeforeATimeoutThatPassedInAPause) {
  loop.post([&](TimePoint now) {
    node.timeout = now + 1ms;
    std::this_thread::sleep_for(200ms);
    queue_datagrams(loop.get_local_address(), {{1, 1}});
  });
  node.react_to_timeout = [&] {
    EXPECT_EQ(node.datagrams.size(), 1);
    loop.request_stop();
  };
  loop.run_node(node);
}

TEST_P(InputFilterTest, PropagatesAnExceptionOfTheFilter) {
  queue_datagrams(loop.get_local_address(), {{1}});
  EXPECT_THROW(loop.run_node(node), std::length_error);
}

// Takes each datagram that starts with a DecodeResult other than not_decoded.
struct RecordingDecoder final : InputDecoder {
  DecodeResult decode_datagram(ByteView datagram, Bytes& output) const override {
    const auto result = static_cast<DecodeResult>(datagram[0]);
    if (result != DecodeResult::not_decoded) output.push_back(datagram[1]);
    ++call_count;
    return result;
  }
  void handle_decoded(TimePoint /*now*/, std::span<const DecodedDatagram> datagrams) override {
    for (const DecodedDatagram& datagram : datagrams) values.push_back(datagram.bytes[0]);
  }

  mutable std::atomic<int> call_count = 0;
  Bytes values;
};

class InputShardTest : public InputFilterTest {};
INSTANTIATE_TEST_SUITE_P(Threads, InputShardTest, testing::Values(3));

TEST_P(InputShardTest, ServerPacketsBypassTheFilters) {
  const Bytes datagram{server_packet_type, 1};
  queue_datagrams(loop.get_local_address(), {datagram});
  node.react_to_datagram = [&](const Address&, ByteView) { loop.request_stop(); };
  loop.run_node(node);
  EXPECT_THAT(node.datagrams, testing::ElementsAre(datagram));
}

// The kernel selects the socket for a whole GRO buffer by its first datagram.
TEST_P(InputShardTest, FiltersAClientPacketThatSharesABufferWithAServerPacket) {
  const UdpSocket client{Address::from_ipv4(0x7f000001, 0)};
  UdpSender sender;
  for (const Bytes& datagram : {Bytes{server_packet_type, 1}, Bytes{1, 2}})
    sender.queue_datagram(client, loop.get_local_address(), datagram, {});
  sender.flush_datagrams();
  node.react_to_datagram = [&](const Address&, ByteView) {
    if (node.datagrams.size() == 2) loop.request_stop();
  };
  loop.run_node(node);
  EXPECT_THAT(node.datagrams, testing::ElementsAre(Bytes{server_packet_type, 1}, Bytes{2}));
}

TEST_P(InputShardTest, DropsOnlySheddableDatagramsWhileTheNodeIsBehind) {
  RecordingDecoder decoder;
  loop.set_input_decoder(decoder);
  const UdpSocket client{Address::from_ipv4(0x7f000001, 0)};
  UdpSender sender;
  const auto send_value = [&](DecodeResult result, std::uint8_t value) {
    const int call_count = decoder.call_count;
    sender.queue_datagram(client, loop.get_local_address(),
                          Bytes{1, static_cast<std::uint8_t>(result), value}, {});
    sender.flush_datagrams();
    while (decoder.call_count == call_count) std::this_thread::sleep_for(1ms);
  };
  loop.post([&](TimePoint /*now*/) {
    send_value(DecodeResult::sheddable, 1);
    std::this_thread::sleep_for(max_sheddable_queue_delay + 10ms);
    send_value(DecodeResult::sheddable, 2);
    send_value(DecodeResult::essential, 3);
    send_value(DecodeResult::not_decoded, 4);
  });
  node.react_to_datagram = [&](const Address&, ByteView) { loop.request_stop(); };
  loop.run_node(node);
  EXPECT_EQ(decoder.values, (Bytes{1, 3}));
  EXPECT_THAT(node.datagrams, testing::ElementsAre(Bytes{0, 4}));
}

TEST(TcpTransportTest, JoinsSplitFramesAndClosesOnAnInvalidSize) {
  const EchoServer server{{.tcp_mode = TcpMode::listen}};
  const FileDescriptor connection = connect_tcp(server.get_address(Transport::tcp));
  const Bytes frames{0, 2, 7, 8, 0, 1, 9};
  EXPECT_EQ(exchange_bytes(connection, frames, frames.size()), frames);
  EXPECT_EQ(exchange_bytes(connection, {0xff, 0xff}, 1), Bytes{});
}

TEST(TcpTransportTest, LimitsTheConnectionsOfOneSource) {
  const EchoServer server{{.tcp_mode = TcpMode::listen, .max_tcp_connection_count = 64}};
  const Bytes frame{0, 1, 9};
  std::vector<FileDescriptor> connections;
  for (int index = 0; index < 5; ++index) {
    connections.push_back(connect_tcp(server.get_address(Transport::tcp)));
    EXPECT_EQ(exchange_bytes(connections.back(), frame, 3), index < 4 ? frame : Bytes{});
  }
}

TEST(TcpTransportTest, BoundsTheQueueAndClosesASilentConnection) {
  const EchoServer server{{.tcp_mode = TcpMode::listen}};
  TcpTransport transport{1};
  const Bytes datagram(998);
  for (int count = 0; count < 1000; ++count) {
    transport.queue_datagram(TimePoint{}, server.get_address(Transport::tcp), datagram, {});
  }
  EXPECT_EQ(transport.get_dropped_count(), 1000 - TcpTransport::max_queue_size / 1000);
  transport.close_idle_connections(TimePoint{TcpTransport::first_frame_timeout} - 1us);
  EXPECT_EQ(transport.get_connection_count(), 1);
  transport.close_idle_connections(TimePoint{TcpTransport::first_frame_timeout});
  EXPECT_EQ(transport.get_connection_count(), 0);
}

TEST(EventLoopTest, CountsDatagramsInTheInterfacesQueueAsUnsent) {
  std::jthread{[] {  // The network namespace belongs only to this thread.
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces need CAP_SYS_ADMIN";
    ASSERT_EQ(std::system("ip link set lo up && "
                          "tc qdisc add dev lo root tbf rate 1kbit burst 1500 limit 100k"),
              0);
    EventLoop loop{{}};
    Network& network = loop.get_network();
    const auto flush_and_count = [&] {
      network.send_in_background(0, [](Network&) {});
      return network.get_send_progress().value().unsent_size;
    };
    for (int index = 0; index < 20; ++index)
      network.send(loop.get_local_address(), Bytes(1000), {});
    EXPECT_GE(flush_and_count(), 15'000);
    ASSERT_EQ(std::system("tc qdisc del dev lo root"), 0);
    EXPECT_EQ(flush_and_count(), 0);
  }}
      .join();
}

}  // namespace
}  // namespace fogrelay::posix
