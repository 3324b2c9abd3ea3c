// Accepts SRT callers.
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <map>
#include <ranges>

#include "base/address_scope.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/interface_addresses.h"
#include "drivers/posix/socket_address.h"
#include "media/ingest/sources/srt_session.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_connection_count = 8;
constexpr Duration address_scan_interval = 1s;

// Runs before a caller's handshake. A host sends to its own address from that same address.
int remove_local_passphrase(void* session, SRTSOCKET connection, int /*handshake_version*/,
                            const sockaddr* peer, const char* /*stream_id*/) {
  const Address caller = posix::from_socket_address(*peer, Transport::udp);
  const Address wildcard = caller.is_ipv4() ? Address::from_ipv4(0, 0) : Address{};
  if (!is_loopback_address(caller) && posix::get_source_address(wildcard, caller).ip != caller.ip)
    return 0;
  return static_cast<SrtSession*>(session)->srt_setsockflag(connection, SRTO_PASSPHRASE, "", 0);
}

// libsrt replies from the address that the route selects, and a caller accepts a reply only from
// the address that it has called. So each address of a family with several needs its own socket.
std::vector<Address> list_ambiguous_addresses(const Address& wildcard) {
  std::map<bool, std::vector<Address>> addresses_by_family;
  for (const auto& [interface_name, address] : posix::list_interface_addresses()) {
    const bool is_link_local = address.ip[0] == 0xfe && address.ip[1] == 0x80;
    if (!is_loopback_address(address) && !is_link_local &&
        (address.is_ipv4() || !wildcard.is_ipv4()))
      addresses_by_family[address.is_ipv4()].push_back({address.ip, wildcard.port});
  }
  std::vector<Address> result;
  for (const auto& [is_ipv4, addresses] : addresses_by_family) {
    if (addresses.size() > 1) result.insert(result.end(), addresses.begin(), addresses.end());
  }
  return result;
}

class SrtListenerSource final : public Source {
 public:
  SrtListenerSource(const Address& address, SrtOptions options, bool trusts_local_caller)
      : srt_("cannot listen for SRT on " + format_address(address)),
        address_(address),
        options_(std::move(options)),
        trusts_local_caller_(trusts_local_caller) {
    open_listener(address);
  }

  void read_input(const std::stop_token& stop_token, ProgramSplitter& splitter) override {
    for (TimePoint scan_time = infinite_past; !stop_token.stop_requested();) {
      if (is_wildcard_address(address_) && posix::get_monotonic_time() >= scan_time) {
        scan_time = posix::get_monotonic_time() + address_scan_interval;
        open_further_listeners();
      }
      for (const SRT_EPOLL_EVENT& event : srt_.wait_for_events()) {
        const auto connection = std::ranges::find(connections_, event.fd, &Connection::socket);
        if (std::ranges::count(listeners_ | std::views::values, event.fd) > 0) {
          accept_connection(event.fd, splitter);
        } else if (connection != connections_.end() &&
                   !srt_.receive_messages(connection->socket, connection->name, splitter)) {
          close_connection(connection, splitter);
        }
      }
      splitter.handle_timeout(posix::get_monotonic_time());
    }
    for (const auto& [address, listener] : listeners_) srt_.srt_close(listener);
    for (const Connection& connection : connections_) {
      srt_.srt_close(connection.socket);
    }
  }

 private:
  struct Connection {
    SRTSOCKET socket;
    std::string name;
  };

  void open_listener(const Address& address) {
    posix::FileDescriptor descriptor{posix::check_system_call(
        socket(posix::get_address_family(address), SOCK_DGRAM | SOCK_CLOEXEC, 0),
        "cannot create a UDP socket")};
    // The sockets share the port only while one is bound, so a second process cannot take it.
    const auto share_port = [&](int is_shared) {
      for (const posix::FileDescriptor& other : descriptors_)
        posix::set_socket_option(other.get_value(), SOL_SOCKET, SO_REUSEADDR, is_shared);
      posix::set_socket_option(descriptor.get_value(), SOL_SOCKET, SO_REUSEADDR, is_shared);
    };
    share_port(descriptors_.empty() ? 0 : 1);
    try {
      posix::bind_socket(descriptor.get_value(), address);
    } catch (const std::system_error& error) {
      share_port(0);
      throw std::runtime_error{fmt::format("cannot listen for SRT on {}: {}",
                                           format_address(address), error.code().message())};
    }
    share_port(0);
    const SRTSOCKET listener = listeners_[address] = srt_.create_socket(options_);
    // Since 1.5.2, libsrt takes "[::]" only with this option set.
    if (!address.is_ipv4()) srt_.set_option(listener, SRTO_IPV6ONLY, 0);
    if (trusts_local_caller_)
      srt_.check_result(srt_.srt_listen_callback(listener, remove_local_passphrase, &srt_));
    // libsrt closes the descriptor that it gets.
    srt_.check_result(
        srt_.srt_bind_acquire(listener, fcntl(descriptor.get_value(), F_DUPFD_CLOEXEC, 0)));
    descriptors_.push_back(std::move(descriptor));
    srt_.check_result(srt_.srt_listen(listener, max_connection_count));
  }

  // An address can be added at any time, as a virtual IP address is in a failover.
  void open_further_listeners() {
    try {
      for (const Address& address : list_ambiguous_addresses(address_)) {
        if (!listeners_.contains(address)) open_listener(address);
      }
    } catch (const std::runtime_error& error) {
      if (std::exchange(logged_error_, error.what()) != error.what())
        spdlog::warn("{}", logged_error_);
    }
  }

  void accept_connection(SRTSOCKET listener, ProgramSplitter& splitter) {
    posix::SocketAddress peer{};
    int size = sizeof(peer);
    const SRTSOCKET socket = srt_.srt_accept(listener, &peer.generic, &size);
    if (socket == SRT_INVALID_SOCK) {
      return;
    }
    if (connections_.size() >=
        max_connection_count) {  // Keepalives hold an idle one open for ever.
      const auto idle_connection =
          std::ranges::min_element(connections_, {}, [&](const Connection& connection) {
            return splitter.get_eviction_rank(connection.name);
          });
      spdlog::warn("{} is closed: it is the most idle of {} connections", idle_connection->name,
                   max_connection_count);
      close_connection(idle_connection, splitter);
    }
    connections_.push_back(
        {socket, fmt::format("SRT connection {} from {}", ++connection_count_,
                             format_address(posix::from_socket_address(peer, Transport::udp)))});
    srt_.watch_socket(socket);
  }

  void close_connection(std::vector<Connection>::iterator connection, ProgramSplitter& splitter) {
    splitter.remove_sender(connection->name);
    srt_.srt_close(connection->socket);
    connections_.erase(connection);
  }

  SrtSession srt_;
  Address address_;
  SrtOptions options_;
  bool trusts_local_caller_;
  std::map<Address, SRTSOCKET> listeners_;
  std::vector<posix::FileDescriptor> descriptors_;  // Of the listeners.
  std::string logged_error_;
  std::vector<Connection> connections_;  // Oldest first.
  std::uint64_t connection_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_srt_listener_source(const Address& address, const SrtOptions& options,
                                                 bool trusts_local_caller) {
  return std::make_unique<SrtListenerSource>(address, options, trusts_local_caller);
}

}  // namespace fogrelay::ingest
