// Lets an edge's TCP port accept browsers, with ws:// and wss://, beside native players.
#pragma once

#include "drivers/http/tls_context.h"
#include "drivers/posix/stream_filter.h"
#include "drivers/posix/worker_thread.h"

namespace fogrelay::websocket {

// A TLS connection is closed at its first byte while this many handshakes wait for their thread.
// With an RSA key, each takes up to 1 ms.
inline constexpr std::size_t max_tls_task_count = 200;

// Without `tls_context`, TLS connections are closed.
[[nodiscard]] posix::StreamFilterFactory create_filter_factory(
    std::shared_ptr<http::TlsContext> tls_context,
    std::shared_ptr<posix::WorkerThread> worker = std::make_shared<posix::WorkerThread>());

}  // namespace fogrelay::websocket
