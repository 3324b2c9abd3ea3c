#include "drivers/http_client/http_client.h"

#include <curl/curl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <utility>

#include "drivers/posix/clock.h"

namespace fogrelay::http_client {
namespace {

// libcurl parses its default bundle for each connection, unless it has no directory beside it.
std::optional<std::filesystem::path> find_default_ca_bundle() {
  const char* path = curl_version_info(CURLVERSION_NOW)->cainfo;
  std::error_code ignored_error;
  if (path == nullptr || !std::filesystem::is_regular_file(path, ignored_error))
    return std::nullopt;
  return path;
}

}  // namespace

std::optional<Duration> parse_http_date(const std::string& text) {
  const std::time_t time = curl_getdate(text.c_str(), nullptr);
  constexpr std::int64_t max_time = 1LL << 36;  // Its microseconds do not overflow.
  if (time <= 0 || std::cmp_greater(time, max_time)) return std::nullopt;
  return std::chrono::seconds{time};
}

struct HttpClient::Transfer {
  Transfer(CURLM* multi, Request new_request)
      : request{std::move(new_request)}, multi_handle{multi} {}
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  ~Transfer() {
    curl_multi_remove_handle(multi_handle, handle);
    curl_easy_cleanup(handle);
    curl_slist_free_all(header_lines);
  }

  static std::size_t receive_header_line(char* data, std::size_t /*unit_size*/, std::size_t size,
                                         void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    long status = 0;
    curl_easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &status);
    const bool is_blank =
        std::string_view{data, size}.find_first_not_of("\r\n") == std::string_view::npos;
    if (!is_blank || status < 200 || std::exchange(transfer.has_head, true)) return size;
    Headers headers;
    for (curl_header* header = nullptr;
         (header = curl_easy_nextheader(transfer.handle, CURLH_HEADER, -1, header)) != nullptr;) {
      headers.emplace(boost::to_lower_copy(std::string{header->name}), header->value);
    }
    transfer.activity_time = posix::get_monotonic_time();
    transfer.is_declined = transfer.request.handle_head &&
                           !transfer.request.handle_head(static_cast<unsigned>(status), headers);
    return transfer.is_declined ? 0 : size;
  }

  static std::size_t receive_body(char* data, std::size_t /*unit_size*/, std::size_t size,
                                  void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    const TimePoint now = posix::get_monotonic_time();
    transfer.is_paused = now < transfer.activity_time;
    if (transfer.is_paused) return CURL_WRITEFUNC_PAUSE;
    transfer.activity_time =
        transfer.request.pace_body ? std::max(now, transfer.request.pace_body(size)) : now;
    transfer.is_declined =
        transfer.request.handle_body && !transfer.request.handle_body(to_byte_view({data, size}));
    return transfer.is_declined ? 0 : size;
  }

  static int configure_socket(void* context, curl_socket_t socket, curlsocktype /*purpose*/) {
    const int& size = static_cast<Transfer*>(context)->request.receive_buffer_size;
    setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &size, sizeof(size));
    return CURL_SOCKOPT_OK;
  }

  Request request;
  CURLM* multi_handle;
  CURL* handle = curl_easy_init();
  curl_slist* header_lines = nullptr;
  std::array<char, CURL_ERROR_SIZE> error_text{};
  TimePoint activity_time = posix::get_monotonic_time();  // In a pause, its end.
  bool is_paused = false;
  bool has_head = false;
  bool is_declined = false;
};

HttpClient::HttpClient(std::optional<std::filesystem::path> ca_path)
    : ca_path_{std::move(ca_path)} {
  curl_global_init(CURL_GLOBAL_DEFAULT);
  if (!ca_path_) ca_path_ = find_default_ca_bundle();
  multi_handle_ = curl_multi_init();
  constexpr long max_cached_connection_count = 64;
  curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, max_cached_connection_count);
  cookie_share_ = curl_share_init();
  curl_share_setopt(cookie_share_, CURLSHOPT_SHARE, CURL_LOCK_DATA_COOKIE);
}

HttpClient::~HttpClient() {
  transfers_.clear();
  curl_multi_cleanup(multi_handle_);
  curl_share_cleanup(cookie_share_);
}

RequestId HttpClient::start_request(Request new_request) {
  auto transfer = std::make_unique<Transfer>(multi_handle_, std::move(new_request));
  const Request& request = transfer->request;
  CURL* handle = transfer->handle;
  // These two lines remove headers that libcurl would add to a request with a body.
  transfer->header_lines = curl_slist_append(nullptr, "Expect:");
  if (!request.headers.contains("content-type"))
    curl_slist_append(transfer->header_lines, "Content-Type:");
  for (const auto& [name, value] : request.headers) {
    curl_slist_append(transfer->header_lines, fmt::format("{}: {}", name, value).c_str());
  }
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "fogrelay");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  // After a timeout, libcurl closes an HTTP/1.1 connection, but keeps using a dead HTTP/2 one.
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  // Otherwise the end of a request blocks until its name resolution has ended.
  curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
  if (request.decodes_content) curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, "");
  if (request.receive_buffer_size != 0) {
    curl_easy_setopt(handle, CURLOPT_FRESH_CONNECT, 1L);
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, 1L);
    curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, Transfer::configure_socket);
    curl_easy_setopt(handle, CURLOPT_SOCKOPTDATA, transfer.get());
  }
  if (request.uses_cookies) {
    curl_easy_setopt(handle, CURLOPT_COOKIEFILE, "");  // Enables cookies, without a file.
    curl_easy_setopt(handle, CURLOPT_SHARE, cookie_share_);
  }
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, transfer->header_lines);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer->error_text.data());
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, Transfer::receive_header_line);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, transfer.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, Transfer::receive_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, transfer.get());
  if (request.method == "HEAD") {
    curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  } else if (request.method != "GET") {
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(request.body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
  }
  if (ca_path_) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, ca_path_->c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  curl_multi_add_handle(multi_handle_, handle);
  transfers_[++last_id_] = std::move(transfer);
  return last_id_;
}

void HttpClient::cancel_request(RequestId id) { transfers_.erase(id); }

void HttpClient::wait_for_events(Duration timeout) {
  for (const auto& [id, transfer] : transfers_) {
    if (transfer->is_paused)
      timeout = std::min(timeout, transfer->activity_time - posix::get_monotonic_time());
  }
  const auto timeout_ms =
      std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(timeout, 0s, 1s));
  curl_multi_poll(multi_handle_, nullptr, 0, static_cast<int>(timeout_ms.count()), nullptr);
}

void HttpClient::process_events() {
  std::map<CURL*, CURLcode> results;
  for (const auto& [id, transfer] : transfers_) {
    if (!transfer->is_paused || posix::get_monotonic_time() < transfer->activity_time) continue;
    transfer->is_paused = false;
    if (const CURLcode result = curl_easy_pause(transfer->handle, CURLPAUSE_CONT);
        result != CURLE_OK)
      results[transfer->handle] = result;
  }
  int count = 0;
  curl_multi_perform(multi_handle_, &count);
  while (const CURLMsg* message = curl_multi_info_read(multi_handle_, &count)) {
    results[message->easy_handle] = message->data.result;
  }
  // A handler may start and cancel requests.
  std::map<RequestId, std::string> errors;
  const TimePoint now = posix::get_monotonic_time();
  for (const auto& [id, transfer] : transfers_) {
    if (const auto result = results.find(transfer->handle); result != results.end()) {
      const char* text = transfer->error_text[0] != 0 ? transfer->error_text.data()
                                                      : curl_easy_strerror(result->second);
      errors[id] = result->second == CURLE_OK || transfer->is_declined ? "" : text;
    } else if (now - transfer->activity_time > transfer->request.idle_timeout) {
      errors[id] = fmt::format("no data for {:g} s", to_seconds(transfer->request.idle_timeout));
    }
  }
  for (const auto& [id, error] : errors) end_request(id, error);
}

void HttpClient::interrupt_wait() { curl_multi_wakeup(multi_handle_); }

void HttpClient::end_request(RequestId id, const std::string& error) {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end()) return;
  const auto handle_end = std::move(entry->second->request.handle_end);
  transfers_.erase(entry);
  handle_end(error);
}

}  // namespace fogrelay::http_client
