// One asynchronous HTTP request.
#pragma once

#include <functional>
#include <string>

#include "base/address.h"
#include "base/units.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace fogrelay::admin {

struct HttpCall {
  Address address;
  std::string path;
  std::string body;  // Empty: GET. Otherwise POST.
  std::string authorization;
  Duration timeout{};  // For the connection, the request and the response together.
  std::size_t max_response_size = 4 << 20;
};

struct HttpResult {
  unsigned status_code = 0;  // 0: no response arrived, and `body` names the cause.
  std::string body;
};

// Calls `handle_result` exactly once, from context.run().
void start_http_call(boost::asio::io_context& context, const HttpCall& call,
                     std::function<void(const HttpResult&)> handle_result);

}  // namespace fogrelay::admin
