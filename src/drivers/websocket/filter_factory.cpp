#include "drivers/websocket/filter_factory.h"

#include <boost/asio/ssl/context.hpp>

#include "drivers/websocket/tls_filter.h"
#include "drivers/websocket/websocket_filter.h"

namespace fogrelay::websocket {

posix::StreamFilterFactory create_filter_factory(std::shared_ptr<http::TlsContext> tls_context,
                                                 std::shared_ptr<posix::WorkerPool> worker) {
  return [tls_context = std::move(tls_context), worker = std::move(worker)](
             std::uint8_t first_byte) -> std::unique_ptr<posix::StreamFilter> {
    constexpr std::uint8_t tls_handshake_type = 22;
    if (first_byte == 'G') return create_websocket_filter();
    if (first_byte != tls_handshake_type || !tls_context ||
        worker->get_task_count() >= max_tls_task_count) {
      return nullptr;
    }
    return create_tls_filter(*tls_context->native_handle(), worker, create_websocket_filter());
  };
}

}  // namespace fogrelay::websocket
