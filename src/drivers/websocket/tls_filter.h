// The server's side of a TLS connection, which a page that was loaded over HTTPS requires.
#pragma once

#include <openssl/types.h>

#include "drivers/posix/stream_filter.h"
#include "drivers/posix/worker_pool.h"

namespace fogrelay::websocket {

// Runs `inner_filter` inside TLS. The handshake runs on `worker`.
[[nodiscard]] std::unique_ptr<posix::StreamFilter> create_tls_filter(
    SSL_CTX& context, std::shared_ptr<posix::WorkerPool> worker,
    std::unique_ptr<posix::StreamFilter> inner_filter);

}  // namespace fogrelay::websocket
