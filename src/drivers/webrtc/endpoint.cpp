#include "drivers/webrtc/endpoint.h"

#include <sodium.h>

#include <deque>
#include <utility>

#include "base/byte_writer.h"
#include "base/peer_prefetcher.h"
#include "drivers/webrtc/connection_table.h"
#include "drivers/webrtc/setup_retries.h"
#include "drivers/webrtc/stun.h"
#include "policy/browser_cost.h"
#include "policy/reachability.h"
#include "transport/site_probe.h"

namespace fogrelay::webrtc {
namespace {

constexpr Duration sweep_interval = 1s;
constexpr std::string_view username_prefix = "fogr";
// A scheduler that does not know this prefix sends no answer, and so names no wrong site.
constexpr std::string_view site_query_prefix = "site:";
constexpr std::size_t max_username_size = 160;
constexpr std::uint16_t forbidden_code = 403;

enum class Protocol : std::uint8_t { native, stun, dtls, rtp };

// RFC 7983.
Protocol classify_datagram(const Address& source, ByteView datagram) {
  if (datagram.empty() || source.transport != Transport::udp) return Protocol::native;
  if (datagram[0] < 4) return Protocol::stun;
  if (datagram[0] >= 20 && datagram[0] < 64) return Protocol::dtls;
  return datagram[0] >= 128 && datagram[0] < 192 ? Protocol::rtp : Protocol::native;
}

// What a page appends to username_prefix: a token in hexadecimal, then "+" and the password.
struct UsernameSuffix {
  Bytes introduction_token;
  std::string_view browser_password;
};

UsernameSuffix parse_username_suffix(std::string_view username) {
  const std::string_view text =
      username.substr(0, username.find(':')).substr(username_prefix.size());
  UsernameSuffix suffix{Bytes(introduction_token_size)};
  std::size_t token_size = 0;
  const char* token_end = nullptr;
  if (sodium_hex2bin(suffix.introduction_token.data(), suffix.introduction_token.size(),
                     text.data(), text.size(), nullptr, &token_size, &token_end) != 0) {
    return {};
  }
  suffix.introduction_token.resize(token_size);
  const std::string_view remainder = text.substr(2 * token_size);
  if (remainder.starts_with('+')) suffix.browser_password = remainder.substr(1);
  return suffix;
}

// A role sends these only to a peer that has shown a token or a ticket.
bool is_for_accepted_peer(ByteView datagram) {
  return is_stripe_packet(datagram) || has_packet_type(datagram, PacketType::sealed_reply) ||
         has_packet_type(datagram, PacketType::subscription_status);
}

// The Network of one BackgroundTask.
class BackgroundNetwork final : public Network, public PeerPrefetcher {
 public:
  BackgroundNetwork(const StreamTable& streams, Network& network)
      : streams_(streams), network_(network) {}

  [[nodiscard]] std::ptrdiff_t get_saved_size() const { return saved_size_; }

  void prefetch_peers(std::span<const Address> peers) override {
    expected_peers_.assign(peers.begin(), peers.end());
    expected_streams_ = streams_.find_streams(peers);
    expected_index_ = 0;
  }

  void send(const Address& destination, ByteView header, ByteView payload) override {
    if (destination != destination_) {
      finish_destination();
      destination_ = destination;
      stream_ = destination.is_browser() ? take_stream(destination) : nullptr;
    }
    if (!destination.is_browser()) return network_.send(destination, header, payload);
    if (!stream_) return;
    if (has_packet_type(header, PacketType::sealed_reply)) stream_->mark_served();
    saved_size_ += stream_->send_datagram(network_, destination, header, payload);
  }

  // Call it after the last datagram.
  void finish_destination() {
    const auto acknowledgement = stream_ ? stream_->take_acknowledgement() : std::nullopt;
    if (!acknowledgement) return;
    const Address peer{destination_.ip, destination_.port};
    network_.send(peer, *acknowledgement, {});
    saved_size_ -= static_cast<std::ptrdiff_t>(acknowledgement->size() + peer.get_wire_overhead());
  }

 private:
  [[nodiscard]] StreamTable::Stream take_stream(const Address& destination) {
    while (expected_index_ < expected_peers_.size()) {
      const std::size_t index = expected_index_++;
      if (expected_peers_[index] == destination) return std::move(expected_streams_[index]);
    }
    return streams_.find_stream(destination);
  }

  const StreamTable& streams_;
  Network& network_;
  std::vector<Address> expected_peers_;
  std::vector<StreamTable::Stream> expected_streams_;
  std::size_t expected_index_ = 0;
  Address destination_;  // Of stream_.
  std::shared_ptr<RtpStream> stream_;
  std::ptrdiff_t saved_size_ = 0;
};

class Endpoint final : public NodeProxy, public PeerPrefetcher, AcceptorListener {
 public:
  Endpoint(const EndpointOptions& options, Network& network)
      : NodeProxy(network),
        network_(network),
        own_network_(options.own_network != nullptr ? *options.own_network : network),
        introduces_browsers_(options.introduces_browsers),
        find_site_id_(options.find_site_id),
        create_gcm_sender_(options.create_gcm_sender),
        acceptor_(options.max_handshake_count, options.execute_task, create_gcm_sender_ != nullptr,
                  *this),
        group_(options.group ? options.group : std::make_shared<EndpointGroup>()),
        connections_(options.max_connection_count, options.max_unserved_count, group_->streams),
        acknowledgement_delay_(options.acknowledgement_delay) {}

  void prefetch_peers(std::span<const Address> peers) override {
    connections_.prefetch_connections(peers);
  }

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    now_ = now;
    switch (classify_datagram(source, datagram)) {
      case Protocol::native:
        // A fog node sends what this packet holds, so only forward_token may write it.
        if (has_packet_type(datagram, PacketType::introduction_request)) return;
        return NodeProxy::handle_datagram(now, source, datagram);
      case Protocol::stun:
        return handle_stun(source, datagram);
      case Protocol::dtls:
        return handle_dtls(source, datagram);
      case Protocol::rtp:
        return;  // Receiver reports.
    }
  }

  void handle_timeout(TimePoint now) override {
    now_ = now;
    if (const std::size_t size = group_->excess_size.exchange(0); size > 0) {
      NodeProxy::reserve_upload(now, size, TrafficClass::stream);
    }
    NodeProxy::handle_timeout(now);
    if (now >= acceptor_.get_next_timeout()) acceptor_.handle_timeout(now);
    while (const auto peer = setup_retries_.take_expired_peer(now)) repeat_setup(*peer);
    if (now >= get_acknowledgement_time()) send_due_acknowledgements();
    // Every role has a timeout in each second, so the sweep needs no wake-up of its own.
    if (now < sweep_time_) return;
    sweep_time_ = now + sweep_interval;
    acceptor_.remove_expired(now);
    connections_.remove_expired(now);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({NodeProxy::get_next_timeout(), acceptor_.get_next_timeout(),
                     setup_retries_.get_next_timeout(), get_acknowledgement_time()});
  }

  void collect_metrics(MetricSink& sink) const override {
    sink.add_count("webrtc_connections", "Open connections of browsers.",
                   connections_.get_connection_count());
    sink.add_count("webrtc_pending_handshakes", "DTLS handshakes in progress.",
                   acceptor_.get_handshake_count());
    sink.add_count("webrtc_handshakes_total", "DTLS handshakes completed.", handshake_count_);
    sink.add_count("webrtc_gcm_handshakes_total", "Those that selected AES-GCM.",
                   gcm_handshake_count_);
    sink.add_count("webrtc_refused_handshakes_total", "DTLS hellos dropped at a limit.",
                   acceptor_.get_refused_count());
    sink.add_count("webrtc_cookie_demands_total", "DTLS hellos answered with a cookie.",
                   acceptor_.get_cookie_count());
    if (find_site_id_) {
      sink.add_count("webrtc_site_queries_total", "ICE checks answered with the browser's site.",
                     site_query_count_);
    }
  }

  void send(const Address& destination, ByteView header, ByteView payload) override {
    if (!destination.is_browser()) return network_.send(destination, header, payload);
    const auto stream = group_->streams.find_stream(destination);
    if (!stream) return;
    if (is_for_accepted_peer(header)) stream->mark_served();
    count_saving(stream->send_datagram(network_, destination, header, payload));
  }

  [[nodiscard]] std::size_t get_datagram_limit(const Address& destination) const override {
    const bool may_use_gcm =
        create_gcm_sender_ != nullptr && destination.transport == Transport::webrtc;
    return NodeProxy::get_datagram_limit(destination) - (may_use_gcm ? gcm_surcharge : 0);
  }

  void send_in_background(std::size_t wire_size, BackgroundTask task) override {
    if (!group_->has_had_connection) return network_.send_in_background(wire_size, std::move(task));
    network_.send_in_background(
        wire_size, [group = group_, task = std::move(task)](Network& network) {
          BackgroundNetwork background_network{group->streams, network};
          task(background_network);
          background_network.finish_destination();
          group->excess_size += std::max<std::ptrdiff_t>(0, -background_network.get_saved_size());
        });
  }

 private:
  [[nodiscard]] TimePoint get_acknowledgement_time() const {
    return acknowledgement_timers_.empty() ? infinite_future
                                           : acknowledgement_timers_.front().first;
  }

  void send_due_acknowledgements() {
    std::vector<Address> peers;
    for (; now_ >= get_acknowledgement_time(); acknowledgement_timers_.pop_front())
      peers.push_back(acknowledgement_timers_.front().second);
    prefetch_peers(peers);
    for (const Address& peer : peers) {
      BrowserConnection* connection = connections_.find_connection(peer);
      if (connection == nullptr) continue;
      const std::vector<Bytes> packets = connection->sctp.take_acknowledgement();
      const bool was_sent = std::exchange(connection->has_set_acknowledgement, false) &&
                            !connection->stream->take_acknowledgement();
      if (!was_sent) send_sctp_packets(peer, *connection, packets);
    }
  }

  // The records of a data channel would move the browser's replay window past one that waits.
  static void update_acknowledgement(BrowserConnection& connection) {
    const Bytes packet = connection.transport == Transport::webrtc
                             ? connection.sctp.write_acknowledgement()
                             : Bytes{};
    const bool had_set = std::exchange(connection.has_set_acknowledgement, !packet.empty());
    if (!packet.empty()) {
      RtpStream::Acknowledgement record{};
      connection.cipher.write_record(RecordType::application_data, packet, record);
      connection.stream->set_acknowledgement(record);
    } else if (had_set) {
      std::ignore = connection.stream->take_acknowledgement();
    }
  }

  // A race can exceed max_header_saving_credit slightly, but only by bytes that were saved.
  void count_saving(std::ptrdiff_t saved_size) {
    if (saved_size < 0) {
      group_->excess_size += -saved_size;
    } else if (const std::size_t credit = group_->upload_credit;
               credit < max_header_saving_credit) {
      group_->upload_credit += std::min<std::size_t>(saved_size, max_header_saving_credit - credit);
    }
  }

  void send_handshake(TimePoint /*now*/, const Address& peer, ByteView datagram) override {
    send_own_datagram(peer, nullptr, datagram);
  }

  void add_connection(TimePoint now, const Address& peer, DtlsSession session,
                      Duration rtt) override {
    ++handshake_count_;
    group_->has_had_connection = true;
    const bool uses_gcm = session.srtp_profile == SrtpProfile::aes_gcm;
    gcm_handshake_count_ += uses_gcm ? 1 : 0;
    std::unique_ptr<RtpSender> sender =
        uses_gcm ? create_gcm_sender_(session.srtp_key)
                 : std::make_unique<SrtpSender>(derive_session_keys(session.srtp_key));
    connections_.add_connection(now, peer, std::move(session), std::move(sender));
    setup_retries_.start_timer(now, peer, rtt);
  }

  void repeat_setup(const Address& peer) {
    BrowserConnection* connection = connections_.find_connection(peer);
    if (connection == nullptr) return;
    send_sctp_packets(peer, *connection, connection->sctp.write_setup_packets(),
                      connection->last_flight);
  }

  // Appends the packets to `datagram`.
  void send_sctp_packets(const Address& peer, BrowserConnection& connection,
                         const std::vector<Bytes>& packets, Bytes datagram = {}) {
    for (const Bytes& packet : packets) {
      connection.cipher.seal_record(RecordType::application_data, packet, datagram);
    }
    send_own_datagram(peer, &connection, datagram);
  }

  void handle_stun(const Address& source, ByteView datagram) {
    const std::optional<BindingRequest> request = parse_binding_request(datagram, ice_password);
    if (request && find_site_id_ && request->username.starts_with(site_query_prefix))
      return answer_site_query(source, *request, datagram.size());
    if (!request || !request->username.starts_with(username_prefix) ||
        request->username.size() > max_username_size) {
      return;
    }
    BrowserConnection* connection = connections_.find_connection(source);
    if (connection != nullptr) connection->receive_time = now_;
    const UsernameSuffix suffix =
        introduces_browsers_ ? parse_username_suffix(request->username) : UsernameSuffix{};
    const bool is_introduction = !suffix.introduction_token.empty();
    const Bytes reverse_check = suffix.browser_password.empty()
                                    ? Bytes{}
                                    : write_reverse_check(*request, suffix.browser_password);
    if (is_introduction) {
      forward_token(source, suffix.introduction_token, reverse_check);
    } else if (!reverse_check.empty()) {  // The page tests the filter of its NAT.
      if (reverse_check.size() <= datagram.size()) {
        own_network_.send_from_alternate_port(source, reverse_check);
      }
      return;
    }
    // The error keeps the browser from choosing the scheduler in place of the fog node.
    StunWriter writer{is_introduction ? StunType::error : StunType::success,
                      request->transaction_id};
    if (is_introduction) {
      writer.add_error_code(forbidden_code);
    } else {
      writer.add_mapped_address(source);
    }
    const ByteView response = writer.finish_message(ice_password);
    if (response.size() <= datagram.size()) send_own_datagram(source, connection, response);
  }

  void answer_site_query(const Address& source, const BindingRequest& request,
                         std::size_t request_size) {
    StunWriter writer{StunType::success, request.transaction_id};
    writer.add_mapped_address({source.ip, encode_site_port(find_site_id_(source))});
    const ByteView response = writer.finish_message(ice_password);
    if (response.size() > request_size) return;
    ++site_query_count_;
    send_own_datagram(source, nullptr, response);
  }

  void forward_token(const Address& source, ByteView token, ByteView reverse_check) {
    Bytes packet{static_cast<std::uint8_t>(PacketType::introduction_request)};
    append_bytes(packet, token);
    append_bytes(packet, reverse_check);
    NodeProxy::handle_datagram(now_, source, packet);
  }

  void handle_dtls(const Address& source, ByteView datagram) {
    // No flight has more. The limit bounds the replies to one datagram.
    constexpr int max_record_count = 6;
    for (int count = 0; count < max_record_count; ++count) {
      const std::optional<DtlsRecord> record = take_record(datagram);
      if (!record) return;
      if (record->type != RecordType::application_data &&
          !acceptor_.handle_record(now_, source, *record)) {
        return;
      }
      BrowserConnection* connection = connections_.find_connection(source);
      if (connection != nullptr && record->is_encrypted())
        handle_record(source, *connection, *record);
    }
  }

  void handle_record(const Address& source, BrowserConnection& connection,
                     const DtlsRecord& record) {
    const std::optional<Bytes> plaintext = connection.cipher.open_record(record);
    if (!plaintext) return;
    connection.receive_time = now_;
    if (record.type == RecordType::alert) return connections_.remove_connection(source);
    if (record.type != RecordType::application_data) {  // The browser repeats its Finished.
      return send_own_datagram(source, &connection, connection.last_flight);
    }
    connection.last_flight = Bytes{};
    const bool was_established = connection.sctp.is_established();
    const SctpResult result =
        connection.sctp.handle_packet(*plaintext, acknowledgement_delay_ > 0us);
    if (result.starts_timer)
      acknowledgement_timers_.emplace_back(now_ + acknowledgement_delay_, source);
    if (!connection.sctp.is_established()) {
      setup_retries_.restart_timer(now_, source);
    } else if (!was_established) {
      setup_retries_.stop_timer(source);
    }
    apply_stream_id(connection);
    update_acknowledgement(connection);
    if (connection.transport == Transport::data_channel) {
      if (const std::optional<Bytes> reply = connection.stream->handle_sctp_packet(*plaintext))
        send_sctp_packets(source, connection, {*reply});
    }
    const Address browser{source.ip, source.port, connection.transport};
    for (const Bytes& message : result.messages) {
      if (has_packet_type(message, PacketType::introduction_request)) continue;
      if (!std::ranges::equal(message, echo_request)) {
        NodeProxy::handle_datagram(now_, browser, message);
      } else if (reserve_own_upload(source, &connection,
                                    message.size() + browser.get_browser_overhead())) {
        count_saving(connection.stream->send_datagram(own_network_, browser, message, {}));
      }
    }
    send_sctp_packets(source, connection, result.replies);
  }

  // Browsers differ in the payload type of Opus, so each names it as its data channel's id.
  static void apply_stream_id(BrowserConnection& connection) {
    const std::uint16_t stream_id = connection.sctp.get_stream_id();
    if (std::exchange(connection.stream_id, stream_id) == stream_id) return;
    connection.stream->set_payload_type(stream_id);
    if (stream_id == data_channel_stream_id &&
        std::exchange(connection.transport, Transport::data_channel) != Transport::data_channel) {
      connection.stream->select_data_channel(connection.cipher, connection.sctp.get_header());
    }
  }

  void send_own_datagram(const Address& peer, BrowserConnection* connection, ByteView datagram) {
    if (!datagram.empty() && reserve_own_upload(peer, connection, datagram.size())) {
      own_network_.send(peer, datagram, {});
    }
  }

  // `connection` may be null.
  [[nodiscard]] bool reserve_own_upload(const Address& peer, BrowserConnection* connection,
                                        std::size_t datagram_size) {
    const std::size_t wire_size = datagram_size + peer.get_wire_overhead();
    if (connection == nullptr ||
        !(connection->is_served() || connections_.update_service(now_, *connection)) ||
        !connection->reply_limit.try_consume_tokens(now_, 1)) {
      return NodeProxy::reserve_upload(now_, wire_size, TrafficClass::unauthenticated);
    }
    return NodeProxy::reserve_upload(now_, wire_size - take_credit(wire_size),
                                     TrafficClass::control);
  }

  [[nodiscard]] std::size_t take_credit(std::size_t max_size) {
    std::size_t credit = group_->upload_credit;
    while (credit > 0 && !group_->upload_credit.compare_exchange_weak(
                             credit, credit - std::min(credit, max_size))) {
    }
    return std::min(credit, max_size);
  }

  Network& network_;
  Network& own_network_;
  bool introduces_browsers_;
  decltype(EndpointOptions::find_site_id) find_site_id_;
  decltype(EndpointOptions::create_gcm_sender) create_gcm_sender_;
  DtlsAcceptor acceptor_;
  SetupRetries setup_retries_;
  std::shared_ptr<EndpointGroup> group_;  // Background tasks may outlive *this.
  ConnectionTable connections_;
  Duration acknowledgement_delay_;
  std::deque<std::pair<TimePoint, Address>> acknowledgement_timers_;
  TimePoint now_;
  TimePoint sweep_time_;
  std::uint64_t handshake_count_ = 0;
  std::uint64_t gcm_handshake_count_ = 0;
  std::uint64_t site_query_count_ = 0;
};

}  // namespace

std::unique_ptr<NodeProxy> create_endpoint(const EndpointOptions& options, Network& network) {
  return std::make_unique<Endpoint>(options, network);
}

}  // namespace fogrelay::webrtc
