#include "media/ingest/sources/srt_session.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "drivers/posix/clock.h"

namespace fogrelay::ingest {
namespace {

constexpr int max_event_count = 16;
// The receive buffer holds each packet for the whole latency, which the peer can raise above
// srt_latency_ms. This is 13 s of 1,316-byte packets at 200 Mbit/s, the origin's max_input_rate.
// libsrt allocates only the packets in use.
constexpr int receive_buffer_packet_count = 1 << 18;
constexpr int buffered_packet_size = 1472;  // SRTO_RCVBUF's unit: SRTO_MSS without IP and UDP.

// wait_for_events does not block while a closed connection is being drained.
constexpr Duration drain_interval = 1ms;

// libsrt's log is the only report of a caller that it rejects, for example for its passphrase.
void forward_log_message(void* /*context*/, int /*level*/, const char* /*file*/, int /*line*/,
                         const char* /*area*/, const char* message) {
  spdlog::warn("libsrt{}", message);
}

}  // namespace

SrtSession::SrtSession(std::string error_prefix) : error_prefix_(std::move(error_prefix)) {
  srt_setlogflags(SRT_LOGF_DISABLE_TIME | SRT_LOGF_DISABLE_THREADNAME | SRT_LOGF_DISABLE_SEVERITY |
                  SRT_LOGF_DISABLE_EOL);
  srt_setloghandler(nullptr, forward_log_message);
  srt_startup();
  poller_ = srt_epoll_create();
}

SrtSession::~SrtSession() {
  srt_epoll_release(poller_);
  srt_cleanup();
}

SRTSOCKET SrtSession::create_socket(const SrtOptions& options) const {
  const SRTSOCKET socket = srt_create_socket();
  set_option(socket, SRTO_RCVSYN, 0);
  set_option(socket, SRTO_RCVLATENCY, static_cast<int>(options.latency / 1ms));
  set_option(socket, SRTO_FC, receive_buffer_packet_count);  // It limits SRTO_RCVBUF.
  set_option(socket, SRTO_RCVBUF, receive_buffer_packet_count * buffered_packet_size);
  set_option(socket, SRTO_PASSPHRASE, options.passphrase);
  watch_socket(socket);
  return socket;
}

void SrtSession::set_option(SRTSOCKET socket, SRT_SOCKOPT option, int value) const {
  check_result(srt_setsockflag(socket, option, &value, sizeof(value)));
}

void SrtSession::set_option(SRTSOCKET socket, SRT_SOCKOPT option, const std::string& value) const {
  check_result(srt_setsockflag(socket, option, value.data(), static_cast<int>(value.size())));
}

void SrtSession::watch_socket(SRTSOCKET socket) const {
  const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
  srt_epoll_add_usock(poller_, socket, &events);
}

std::vector<SRT_EPOLL_EVENT> SrtSession::wait_for_events() const {
  std::vector<SRT_EPOLL_EVENT> events(max_event_count);
  const int event_count =
      srt_epoll_uwait(poller_, events.data(), max_event_count, source_poll_interval.count());
  check_result(event_count);
  events.resize(std::min(event_count, max_event_count));
  return events;
}

bool SrtSession::receive_messages(SRTSOCKET connection, const std::string& sender_name,
                                  ProgramSplitter& splitter) const {
  std::array<char, SRT_LIVE_MAX_PLSIZE> buffer{};
  int size = 0;
  while ((size = srt_recvmsg(connection, buffer.data(), buffer.size())) > 0) {
    splitter.add_datagram(posix::get_monotonic_time(), sender_name,
                          to_byte_view({buffer.data(), static_cast<std::size_t>(size)}));
  }
  if (size < 0 && srt_getlasterror(nullptr) == SRT_EASYNCRCV) return true;
  // After the peer's close, srt_recvmsg fails whenever no packet is due, but later ones become due.
  int packet_count = 0;
  int option_size = sizeof(packet_count);
  if (srt_getsockflag(connection, SRTO_RCVDATA, &packet_count, &option_size) == SRT_ERROR ||
      packet_count == 0) {
    return false;
  }
  std::this_thread::sleep_for(drain_interval);
  return true;
}

void SrtSession::check_result(int result) const {
  if (result == SRT_ERROR) {
    throw std::runtime_error(fmt::format("{}: {}", error_prefix_, srt_getlasterror_str()));
  }
}

}  // namespace fogrelay::ingest
