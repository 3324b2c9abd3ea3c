// Concurrent HTTP and HTTPS requests whose responses are delivered as they arrive, with libcurl.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::http_client {

using Headers = std::map<std::string, std::string>;  // Names are in lower case.
using RequestId = std::uint64_t;

struct Request {
  std::string url;
  std::string method = "GET";
  Headers headers;
  std::string body;
  Duration idle_timeout = 10s;   // For the connection, the response's head and each further byte.
  bool decodes_content = false;  // Accepts gzip and similar codings, and removes them.
  bool uses_cookies = false;     // Shares them with the client's other such requests.
  // If not 0, the request has a connection of its own with this SO_RCVBUF. A buffer that the kernel
  // has enlarged would take a whole response at the line's rate, whatever pace_body says.
  int receive_buffer_size = 0;
  // Optional. Returning false ends the request without an error.
  std::function<bool(unsigned status, const Headers& headers)> handle_head;
  std::function<bool(ByteView bytes)> handle_body;
  // Optional. It gets the size of each block, and returns the time before which no further one is
  // read. TCP's flow control then slows the server, and idle_timeout does not run.
  std::function<TimePoint(std::size_t size)> pace_body;
  // Called once, unless the request is cancelled. `error` is empty on success. Only this handler
  // may call the Requester.
  std::function<void(const std::string& error)> handle_end;
};

// Returns the time since the Unix epoch, or nullopt if `text` is not the value of a date header.
[[nodiscard]] std::optional<Duration> parse_http_date(const std::string& text);

// No handler runs during these calls. Redirects are not followed.
class Requester {
 public:
  virtual ~Requester() = default;
  virtual RequestId start_request(Request request) = 0;
  virtual void cancel_request(RequestId id) = 0;  // No effect if it has ended.
};

// Use it on one thread, on which the handlers run too.
class PolledRequester : public Requester {
 public:
  // Waits for at most `timeout`, until process_events has work.
  virtual void wait_for_events(Duration timeout) = 0;
  virtual void process_events() = 0;
};

class HttpClient final : public PolledRequester {
 public:
  // `ca_path` replaces the system's certificate authorities.
  explicit HttpClient(std::optional<std::filesystem::path> ca_path);
  ~HttpClient() override;
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;

  RequestId start_request(Request request) override;
  void cancel_request(RequestId id) override;
  void wait_for_events(Duration timeout) override;
  void process_events() override;
  void interrupt_wait();  // Ends wait_for_events. Thread-safe.

 private:
  struct Transfer;
  void end_request(RequestId id, const std::string& error);

  std::optional<std::filesystem::path> ca_path_;
  void* multi_handle_;
  void* cookie_share_;
  std::map<RequestId, std::unique_ptr<Transfer>> transfers_;
  RequestId last_id_ = 0;
};

}  // namespace fogrelay::http_client
