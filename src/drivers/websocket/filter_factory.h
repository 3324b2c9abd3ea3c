// Lets an edge's TCP port accept browsers, with ws:// and wss://, beside native players.
#pragma once

#include "drivers/http/tls_context.h"
#include "drivers/posix/stream_filter.h"
#include "drivers/posix/worker_pool.h"

namespace fogrelay::websocket {

// A TLS connection is closed at its first byte while this many handshakes wait for a thread.
inline constexpr std::size_t max_tls_task_count = 200;
// A handshake takes up to 3 ms, if the system's OpenSSL configuration prefers P-384.
inline constexpr std::size_t tls_thread_count = 4;

// Without `tls_context`, TLS connections are closed.
[[nodiscard]] posix::StreamFilterFactory create_filter_factory(
    std::shared_ptr<http::TlsContext> tls_context,
    std::shared_ptr<posix::WorkerPool> worker =
        std::make_shared<posix::WorkerPool>(tls_thread_count));

}  // namespace fogrelay::websocket
