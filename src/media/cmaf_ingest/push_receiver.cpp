#include "media/cmaf_ingest/push_receiver.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "base/map_lookup.h"
#include "drivers/posix/clock.h"
#include "media/cmaf/decimal.h"
#include "media/cmaf_ingest/download.h"
#include "media/cmaf_ingest/gzip_decoder.h"
#include "wire/credentials.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr std::size_t max_connection_count = 8 * max_source_track_count;
constexpr Duration refusal_hold_duration = 10s;
// After this time without a byte, a reader changes to another upload of the same path.
constexpr Duration replacement_timeout = 300ms;
constexpr Duration write_retry_interval = 1s;

}  // namespace

class PushReceiver::Upload final : public http::HttpUpload {
 public:
  Upload(PushReceiver& receiver, UploadStore::ObjectPointer object, bool is_compressed)
      : receiver_{receiver}, object_{std::move(object)} {
    if (is_compressed) decoder_.emplace();
  }
  ~Upload() override {
    const std::scoped_lock lock{receiver_.mutex_};
    if (object_->state == UploadState::open) object_->state = UploadState::failed;
    receiver_.has_events_ = true;
    receiver_.event_condition_.notify_one();
    receiver_.write_condition_.notify_one();
  }
  Upload(const Upload&) = delete;
  Upload& operator=(const Upload&) = delete;

  std::optional<http::HttpResponse> add_bytes(ByteView bytes) override {
    const std::scoped_lock lock{receiver_.mutex_};
    std::optional<http::HttpResponse> refusal;
    const auto append_bytes = [&](std::string_view decoded) {
      if (object_->content.size() + decoded.size() > max_segment_size) {
        refusal = receiver_.refuse_upload(
            413, fmt::format("the decoded body exceeds {} bytes", max_segment_size));
      } else if (!receiver_.store_.append_bytes(posix::get_monotonic_time(), *object_, decoded)) {
        refusal = receiver_.refuse_upload(
            503,
            fmt::format("the open and unread uploads exceed {} bytes", max_upload_memory_size));
      }
      return !refusal;
    };
    if (!(decoder_ ? decoder_->decode_bytes(to_string_view(bytes), append_bytes)
                   : append_bytes(to_string_view(bytes))))
      return refusal ? refusal : refuse_coding();
    receiver_.has_events_ = true;
    receiver_.event_condition_.notify_one();
    return std::nullopt;
  }

  void finish(std::shared_ptr<http::HttpResponder> responder) override {
    const std::scoped_lock lock{receiver_.mutex_};
    if (decoder_ && !decoder_->is_complete()) return responder->send(refuse_coding());
    if (has_key()) {
      object_->state = UploadState::failed;
      receiver_.store_.remove_object(object_->path);
      return responder->send(receiver_.refuse_upload(
          400,
          "the manifest contains the input's key, which viewers would read; use relative URLs"));
    }
    receiver_.store_.finish_upload(posix::get_monotonic_time(), object_);
    if (object_->kind != UploadKind::header) return responder->send({});
    receiver_.header_responders_.push_back(std::move(responder));
  }

 private:
  [[nodiscard]] bool has_key() const {
    return object_->is_playlist_or_mpd() &&
           object_->content.find(receiver_.url_.key) != std::string::npos;
  }
  [[nodiscard]] http::HttpResponse refuse_coding() {
    return receiver_.refuse_upload(400, "the body does not match its Content-Encoding");
  }

  PushReceiver& receiver_;
  UploadStore::ObjectPointer object_;
  std::optional<GzipDecoder> decoder_;
};

PushReceiver::PushReceiver(PushUrl url, const std::filesystem::path& directory)
    : url_{std::move(url)},
      directory_{directory},
      store_{posix::get_monotonic_time(), directory_.read_uploads(), url_.manifest_url.get_path()},
      server_{{.address = url_.address,
               .max_connection_count = max_connection_count,
               .max_body_size = max_segment_size}},
      writer_{std::bind_front(&PushReceiver::write_headers, this)} {
  server_.set_upload_handler(std::bind_front(&PushReceiver::start_upload, this));
  server_.start();
}

http::HttpResponse PushReceiver::refuse_upload(unsigned status, std::string cause) {
  refusal_cause_ = std::move(cause);
  refusal_time_ = posix::get_monotonic_time();
  return {.status = status, .body = refusal_cause_ + '\n'};
}

http::UploadDecision PushReceiver::start_upload(const http::HttpRequest& request) {
  const std::scoped_lock lock{mutex_};
  const std::string prefix = '/' + url_.key + '/';
  std::string path = request.target.substr(0, request.target.find('?'));
  if (!are_secrets_equal(to_byte_view(prefix), to_byte_view(path.substr(0, prefix.size()))))
    return refuse_upload(403, "the path does not start with the input's key");
  path.erase(0, prefix.size() - 1);
  if (request.method == "DELETE") {
    store_.remove_object(path);
    write_condition_.notify_one();
    return http::HttpResponse{};
  }
  if (request.method != "PUT" && request.method != "POST") {
    return http::HttpResponse{.status = 405,
                              .body = "this port only accepts uploads\n",
                              .headers = {{"Allow", "PUT, POST, DELETE"}}};
  }
  // Each of these headers would make the body differ from the object.
  if (request.get_header("content-range"))
    return refuse_upload(400, "a partial upload with Content-Range is not supported");
  if (!boost::iequals(request.get_header("transfer-encoding").value_or("chunked"), "chunked"))
    return refuse_upload(501, "the Transfer-Encoding is not chunked");
  const std::string coding =
      boost::to_lower_copy(request.get_header("content-encoding").value_or(""));
  const bool is_compressed = coding == "gzip" || coding == "x-gzip" || coding == "deflate";
  if (!is_compressed && !coding.empty() && coding != "identity")
    return refuse_upload(415, "the Content-Encoding is not gzip, deflate or identity");
  return std::make_unique<Upload>(*this, store_.start_upload(posix::get_monotonic_time(), path),
                                  is_compressed);
}

// Repeats a failed write, because most packagers do not repeat an upload.
void PushReceiver::write_headers(const std::stop_token& stop_token) {
  std::optional<std::uint64_t> written_revision;
  std::string error;
  std::unique_lock lock{mutex_};
  const auto has_work = [&] {
    return !header_responders_.empty() ||
           (error.empty() && store_.get_revision() != written_revision);
  };
  for (bool is_stopping = false; !is_stopping;) {
    write_condition_.wait_for(lock, stop_token, write_retry_interval, has_work);
    is_stopping = stop_token.stop_requested();
    if (!has_work() && error.empty()) continue;
    auto responders = std::exchange(header_responders_, {});
    const StoredUploads uploads = store_.list_stored_uploads();
    written_revision = store_.get_revision();
    lock.unlock();
    http::HttpResponse response;
    try {
      directory_.write_uploads(uploads);
      error.clear();
    } catch (const std::runtime_error& exception) {
      if (std::exchange(error, exception.what()).empty())
        spdlog::error("cannot store an upload: {}", error);
      response = {.status = 500, .body = "the origin cannot store the object\n"};
    }
    // A connection must be released on the server's thread.
    server_.post([responders = std::move(responders), response] {
      for (const auto& responder : responders) responder->send(response);
    });
    lock.lock();
  }
}

http_client::RequestId PushReceiver::start_request(http_client::Request request) {
  transfers_[++last_id_] = {.request = std::move(request),
                            .progress_time = posix::get_monotonic_time()};
  const std::scoped_lock lock{mutex_};
  has_events_ = true;
  return last_id_;
}

void PushReceiver::wait_for_events(Duration timeout) {
  std::unique_lock lock{mutex_};
  event_condition_.wait_for(lock, timeout, [this] { return has_events_; });
  has_events_ = false;
}

void PushReceiver::process_events() {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    const http_client::RequestId id = entry->first;
    if (const std::optional<std::string> error = advance_transfer(entry->second))
      transfers_.extract(entry).mapped().request.handle_end(*error);
    entry = transfers_.upper_bound(id);
  }
}

std::optional<std::string> PushReceiver::advance_transfer(Transfer& transfer) {
  if (!transfer.object) {
    if (std::optional<std::string> error = send_head(transfer)) return error;
  }
  const TimePoint now = posix::get_monotonic_time();
  std::unique_lock lock{mutex_};
  // A packager may repeat an upload while the origin still has the first connection.
  if (const UploadedObject& object = *transfer.object;
      object.state == UploadState::failed ||
      (object.state == UploadState::open && transfer.position >= object.content.size() &&
       now - transfer.progress_time > replacement_timeout)) {
    if (UploadStore::ObjectPointer continuation = store_.find_continuation(object)) {
      transfer.object = std::move(continuation);
    } else if (store_.has_conflicting_successor(object)) {
      return "a later upload has other bytes";
    }
  }
  const UploadState state = transfer.object->state;
  const std::string& content = transfer.object->content;
  const std::string bytes =
      content.substr(std::min<std::uint64_t>(transfer.position, content.size()),
                     transfer.end_offset - transfer.position);
  transfer.object->is_read |=
      state == UploadState::complete && transfer.position + bytes.size() >= content.size();
  lock.unlock();
  if (!bytes.empty()) {
    transfer.position += bytes.size();
    transfer.progress_time = now;
    if (!transfer.request.handle_body(to_byte_view(bytes))) return "";
  }
  if (state == UploadState::complete || transfer.position == transfer.end_offset) return "";
  if (state == UploadState::failed) return describe_failure("the upload was interrupted");
  if (now - transfer.progress_time > transfer.request.idle_timeout) return "the upload has stalled";
  return std::nullopt;
}

std::string PushReceiver::describe_failure(const std::string& cause) {
  const std::scoped_lock lock{mutex_};
  if (posix::get_monotonic_time() >= refusal_time_ + refusal_hold_duration) return cause;
  return fmt::format("{}; an upload was refused, because {}", cause, refusal_cause_);
}

std::optional<std::string> PushReceiver::send_head(Transfer& transfer) {
  const http_client::Request& request = transfer.request;
  {
    const std::scoped_lock lock{mutex_};
    transfer.object = store_.request_object(
        posix::get_monotonic_time(),
        http_client::parse_http_url(request.url).value_or(HttpUrl{}).get_path());
  }
  if (!transfer.object) {
    request.handle_head(404, {});
    return describe_failure("no packager has uploaded it");
  }
  http_client::Headers headers;
  if (const std::string* range = find_value(request.headers, "range")) {  // "bytes=FIRST-LAST"
    const std::string_view bounds = std::string_view{*range}.substr(range->find('=') + 1);
    transfer.position = cmaf::parse_decimal(bounds.substr(0, bounds.find('-'))).value_or(0);
    transfer.end_offset = cmaf::parse_decimal(bounds.substr(bounds.find('-') + 1)).value_or(0) + 1;
    headers["content-range"] = fmt::format("bytes {}/*", bounds);
  }
  if (!request.handle_head(headers.empty() ? 200 : 206, headers)) return "";
  return std::nullopt;
}

}  // namespace fogrelay::cmaf_ingest
