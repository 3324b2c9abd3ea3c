// libsrt, and what an SRT listener and an SRT caller have in common.
#pragma once

#include <srt/srt.h>

#include "media/containers/shared_library.h"
#include "media/ingest/sources/source.h"

namespace fogrelay::ingest {

struct SrtApi {
  containers::SharedLibrary library{
      fmt::format("libsrt.so.{}.{}", SRT_VERSION_MAJOR, SRT_VERSION_MINOR).c_str()};

  FOGRELAY_IMPORT(srt_accept);
  FOGRELAY_IMPORT(srt_bind_acquire);
  FOGRELAY_IMPORT(srt_cleanup);
  FOGRELAY_IMPORT(srt_close);
  FOGRELAY_IMPORT(srt_connect);
  FOGRELAY_IMPORT(srt_create_socket);
  FOGRELAY_IMPORT(srt_epoll_add_usock);
  FOGRELAY_IMPORT(srt_epoll_create);
  FOGRELAY_IMPORT(srt_epoll_release);
  FOGRELAY_IMPORT(srt_epoll_uwait);
  FOGRELAY_IMPORT(srt_getlasterror);
  FOGRELAY_IMPORT(srt_getlasterror_str);
  FOGRELAY_IMPORT(srt_getrejectreason);
  FOGRELAY_IMPORT(srt_getsockflag);
  FOGRELAY_IMPORT(srt_listen);
  FOGRELAY_IMPORT(srt_listen_callback);
  FOGRELAY_IMPORT(srt_recvmsg);
  FOGRELAY_IMPORT(srt_rejectreason_str);
  FOGRELAY_IMPORT(srt_setlogflags);
  FOGRELAY_IMPORT(srt_setloghandler);
  FOGRELAY_IMPORT(srt_setsockflag);
  FOGRELAY_IMPORT(srt_startup);
};

// Owns the library's threads, and through them all sockets.
class SrtSession : public SrtApi {
 public:
  // Failures throw std::runtime_error with a message that starts with `error_prefix`.
  explicit SrtSession(std::string error_prefix);
  ~SrtSession();
  SrtSession(const SrtSession&) = delete;
  SrtSession& operator=(const SrtSession&) = delete;

  // Returns a non-blocking socket in live mode, which wait_for_events watches.
  [[nodiscard]] SRTSOCKET create_socket(const SrtOptions& options) const;
  void set_option(SRTSOCKET socket, SRT_SOCKOPT option, int value) const;
  void set_option(SRTSOCKET socket, SRT_SOCKOPT option, const std::string& value) const;
  void watch_socket(SRTSOCKET socket) const;
  // Returns the sockets that are readable or have failed, within source_poll_interval.
  [[nodiscard]] std::vector<SRT_EPOLL_EVENT> wait_for_events() const;
  // Passes the received messages to `splitter`. Returns false if the connection has ended, and its
  // receive buffer is empty.
  [[nodiscard]] bool receive_messages(SRTSOCKET connection, const std::string& sender_name,
                                      ProgramSplitter& splitter) const;
  void check_result(int result) const;

 private:
  std::string error_prefix_;
  int poller_;
};

}  // namespace fogrelay::ingest
