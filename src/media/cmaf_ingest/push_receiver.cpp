#include "media/cmaf_ingest/push_receiver.h"

#include <spdlog/spdlog.h>

#include "base/map_lookup.h"
#include "drivers/posix/clock.h"
#include "media/cmaf/decimal.h"
#include "media/cmaf_ingest/download.h"
#include "wire/credentials.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr std::size_t max_connection_count = 8 * max_source_track_count;
constexpr Duration refusal_hold_duration = 10s;
// After this time without a byte, a reader changes to another upload of the same path.
constexpr Duration replacement_timeout = 300ms;
constexpr const char* wrong_key_message = "the path does not start with the input's key";
constexpr const char* disclosed_key_message =
    "the manifest contains the input's key, which viewers would read; use relative URLs";

// A media playlist may have any name, and may start with a byte order mark.
bool is_manifest(const UploadedObject& object) {
  return is_manifest_path(object.path) ||
         object.content.substr(0, 16).find("#EXTM3U") != std::string::npos;
}

http::HttpResponse create_refusal(unsigned status, std::string_view cause) {
  return {.status = status, .body = fmt::format("{}\n", cause)};
}

}  // namespace

class PushReceiver::Upload final : public http::HttpUpload {
 public:
  Upload(PushReceiver& receiver, UploadStore::ObjectPointer object)
      : receiver_{receiver}, object_{std::move(object)} {}
  ~Upload() override {
    const std::scoped_lock lock{receiver_.mutex_};
    if (object_->state == UploadState::open) object_->state = UploadState::failed;
    receiver_.has_events_ = true;
    receiver_.event_condition_.notify_one();
  }
  Upload(const Upload&) = delete;
  Upload& operator=(const Upload&) = delete;

  void add_bytes(ByteView bytes) override {
    const std::scoped_lock lock{receiver_.mutex_};
    object_->content += to_string_view(bytes);
    receiver_.has_events_ = true;
    receiver_.event_condition_.notify_one();
  }

  http::HttpResponse finish() override {
    const std::scoped_lock lock{receiver_.mutex_};
    if (is_manifest(*object_) && object_->content.find(receiver_.url_.key) != std::string::npos) {
      receiver_.store_.remove_object(object_->path);
      receiver_.refusal_cause_ = disclosed_key_message;
      receiver_.refusal_time_ = posix::get_monotonic_time();
      return create_refusal(400, disclosed_key_message);
    }
    try {
      receiver_.store_.finish_upload(object_);
    } catch (const std::runtime_error& error) {
      spdlog::error("cannot store an upload: {}", error.what());
      return create_refusal(500, "the origin cannot store the object");
    }
    return {};
  }

 private:
  PushReceiver& receiver_;
  UploadStore::ObjectPointer object_;
};

PushReceiver::PushReceiver(PushUrl url, const std::filesystem::path& directory)
    : url_{std::move(url)},
      store_{directory, url_.manifest_url.get_path()},
      server_{{.address = url_.address,
               .max_connection_count = max_connection_count,
               .max_body_size = max_segment_size}} {
  server_.set_upload_handler(std::bind_front(&PushReceiver::start_upload, this));
  server_.start();
}

// Returns the path without the key and the query.
std::optional<std::string> PushReceiver::authorize_request(const http::HttpRequest& request) {
  const std::string prefix = '/' + url_.key + '/';
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (are_secrets_equal(to_byte_view(prefix), to_byte_view(path.substr(0, prefix.size()))))
    return path.substr(prefix.size() - 1);
  refusal_cause_ = wrong_key_message;
  refusal_time_ = posix::get_monotonic_time();
  return std::nullopt;
}

http::UploadDecision PushReceiver::start_upload(const http::HttpRequest& request) {
  const std::scoped_lock lock{mutex_};
  const std::optional<std::string> path = authorize_request(request);
  if (!path) return create_refusal(403, wrong_key_message);
  if (request.method == "PUT" || request.method == "POST")
    return std::make_unique<Upload>(*this, store_.start_upload(posix::get_monotonic_time(), *path));
  if (request.method != "DELETE") {
    return http::HttpResponse{.status = 405,
                              .body = "this port only accepts uploads\n",
                              .headers = {{"Allow", "PUT, POST, DELETE"}}};
  }
  store_.remove_object(*path);
  return http::HttpResponse{};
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
  if (state == UploadState::failed) return "the upload was interrupted";
  if (now - transfer.progress_time > transfer.request.idle_timeout) return "the upload has stalled";
  return std::nullopt;
}

std::optional<std::string> PushReceiver::send_head(Transfer& transfer) {
  const http_client::Request& request = transfer.request;
  std::string error = "no packager has uploaded it";
  {
    const std::scoped_lock lock{mutex_};
    transfer.object =
        store_.find_object(http_client::parse_http_url(request.url).value_or(HttpUrl{}).get_path());
    if (posix::get_monotonic_time() < refusal_time_ + refusal_hold_duration)
      error += fmt::format("; an upload was refused, because {}", refusal_cause_);
  }
  if (!transfer.object) {
    request.handle_head(404, {});
    return error;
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
