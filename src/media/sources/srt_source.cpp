// Accepts SRT callers in live mode.
#include <spdlog/spdlog.h>
#include <srt/srt.h>

#include <cstring>

#include "media/shared_library.h"
#include "media/sources/source.h"
#include "runtime/address_scope.h"
#include "runtime/clock.h"
#include "runtime/socket_address.h"

namespace fogrelay {
namespace {

constexpr std::size_t max_connection_count = 8;

struct SrtApi {
  SharedLibrary library{
      fmt::format("libsrt.so.{}.{}", SRT_VERSION_MAJOR, SRT_VERSION_MINOR).c_str()};

  FOGRELAY_IMPORT(srt_accept);
  FOGRELAY_IMPORT(srt_bind);
  FOGRELAY_IMPORT(srt_cleanup);
  FOGRELAY_IMPORT(srt_close);
  FOGRELAY_IMPORT(srt_create_socket);
  FOGRELAY_IMPORT(srt_epoll_add_usock);
  FOGRELAY_IMPORT(srt_epoll_create);
  FOGRELAY_IMPORT(srt_epoll_release);
  FOGRELAY_IMPORT(srt_epoll_uwait);
  FOGRELAY_IMPORT(srt_getlasterror);
  FOGRELAY_IMPORT(srt_getlasterror_str);
  FOGRELAY_IMPORT(srt_listen);
  FOGRELAY_IMPORT(srt_listen_callback);
  FOGRELAY_IMPORT(srt_recvmsg);
  FOGRELAY_IMPORT(srt_setlogflags);
  FOGRELAY_IMPORT(srt_setloghandler);
  FOGRELAY_IMPORT(srt_setsockflag);
  FOGRELAY_IMPORT(srt_startup);
};

// libsrt's log is the only report of a caller that it rejects, for example for its passphrase.
void forward_log_message(void* /*context*/, int /*level*/, const char* /*file*/, int /*line*/,
                         const char* /*area*/, const char* message) {
  spdlog::warn("libsrt{}", message);
}

// Owns the library's threads, and through them all sockets.
struct SrtSession : SrtApi {
  SrtSession() {
    srt_setlogflags(SRT_LOGF_DISABLE_TIME | SRT_LOGF_DISABLE_THREADNAME |
                    SRT_LOGF_DISABLE_SEVERITY | SRT_LOGF_DISABLE_EOL);
    srt_setloghandler(nullptr, forward_log_message);
    srt_startup();
    listener = srt_create_socket();
    poller = srt_epoll_create();
  }
  ~SrtSession() {
    srt_epoll_release(poller);
    srt_close(listener);
    srt_cleanup();
  }
  SrtSession(const SrtSession&) = delete;
  SrtSession& operator=(const SrtSession&) = delete;

  SRTSOCKET listener;
  int poller;
};

// Runs before a caller's handshake. A host sends to its own address from that same address.
int remove_local_passphrase(void* session, SRTSOCKET connection, int /*handshake_version*/,
                            const sockaddr* peer, const char* /*stream_id*/) {
  SocketAddress socket_address{};
  std::memcpy(&socket_address, peer,
              peer->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  const Address caller = from_socket_address(socket_address, Transport::udp);
  const Address wildcard = caller.is_ipv4() ? Address::from_ipv4(0, 0) : Address{};
  if (!is_loopback_address(caller) && get_source_address(wildcard, caller).ip != caller.ip)
    return 0;
  return static_cast<SrtSession*>(session)->srt_setsockflag(connection, SRTO_PASSPHRASE, "", 0);
}

class SrtSource final : public Source {
 public:
  SrtSource(const Address& address, const std::string& passphrase, bool trusts_local_caller,
            Duration latency) {
    const auto check_result = [&](int result) {
      if (result == SRT_ERROR) {
        throw std::runtime_error(fmt::format("cannot listen for SRT on {}: {}",
                                             format_address(address), srt_.srt_getlasterror_str()));
      }
    };
    const auto set_option = [&](SRT_SOCKOPT option, int value) {
      check_result(srt_.srt_setsockflag(srt_.listener, option, &value, sizeof(value)));
    };
    set_option(SRTO_RCVSYN, 0);
    set_option(SRTO_RCVLATENCY, static_cast<int>(latency / 1ms));
    check_result(srt_.srt_setsockflag(srt_.listener, SRTO_PASSPHRASE, passphrase.data(),
                                      static_cast<int>(passphrase.size())));
    if (trusts_local_caller) {
      check_result(srt_.srt_listen_callback(srt_.listener, remove_local_passphrase, &srt_));
    }
    const SocketAddress socket_address = to_socket_address(address, get_address_family(address));
    check_result(srt_.srt_bind(srt_.listener, &socket_address.generic,
                               static_cast<int>(socket_address.get_size())));
    check_result(srt_.srt_listen(srt_.listener, max_connection_count));
    watch_socket(srt_.listener);
  }

  void read_input(const std::stop_token& stop_token, InputPipeline& pipeline) override {
    std::array<SRT_EPOLL_EVENT, max_connection_count + 1> events{};
    while (!stop_token.stop_requested()) {
      const int event_count = srt_.srt_epoll_uwait(srt_.poller, events.data(), events.size(),
                                                   stop_check_interval.count());
      if (event_count < 0) {
        throw std::runtime_error(
            fmt::format("SRT polling failed: {}", srt_.srt_getlasterror_str()));
      }
      for (const SRT_EPOLL_EVENT& event : std::span(events).first(event_count)) {
        if (event.fd == srt_.listener) {
          accept_connection();
        } else {
          receive_messages(event.fd, pipeline);
        }
      }
    }
    for (const auto& [connection, name] : sender_names_) {
      srt_.srt_close(connection);
    }
  }

 private:
  void watch_socket(SRTSOCKET socket) const {
    const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
    srt_.srt_epoll_add_usock(srt_.poller, socket, &events);
  }

  void accept_connection() {
    SocketAddress peer{};
    int size = sizeof(peer);
    const SRTSOCKET connection = srt_.srt_accept(srt_.listener, &peer.generic, &size);
    if (connection == SRT_INVALID_SOCK) {
      return;
    }
    const std::string name = fmt::format("SRT connection {} from {}", ++connection_count_,
                                         format_address(from_socket_address(peer, Transport::udp)));
    if (sender_names_.size() >= max_connection_count) {
      spdlog::warn("{} is refused: {} connections are open", name, max_connection_count);
      srt_.srt_close(connection);
      return;
    }
    sender_names_[connection] = name;
    watch_socket(connection);
  }

  void receive_messages(SRTSOCKET connection, InputPipeline& pipeline) {
    const std::string& name = sender_names_.at(connection);
    std::array<char, SRT_LIVE_MAX_PLSIZE> buffer{};
    int size = 0;
    while ((size = srt_.srt_recvmsg(connection, buffer.data(), buffer.size())) > 0) {
      pipeline.add_bytes(get_monotonic_time(), name,
                         to_byte_view({buffer.data(), static_cast<std::size_t>(size)}));
    }
    if (size == 0 || srt_.srt_getlasterror(nullptr) != SRT_EASYNCRCV) {
      pipeline.remove_sender(name);
      sender_names_.erase(connection);
      srt_.srt_close(connection);
    }
  }

  SrtSession srt_;
  std::map<SRTSOCKET, std::string> sender_names_;
  std::uint64_t connection_count_ = 0;
};

}  // namespace

std::unique_ptr<Source> open_srt_source(const Address& address, const std::string& passphrase,
                                        bool trusts_local_caller, Duration latency) {
  return std::make_unique<SrtSource>(address, passphrase, trusts_local_caller, latency);
}

}  // namespace fogrelay
