// Receives a packager's uploads, as interface 2 of the DASH-IF ingest protocol describes them. It
// answers a SourcePuller's requests from them, so a pushed stream is followed like a pulled one.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "drivers/http/http_server.h"
#include "drivers/http_client/http_client.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/cmaf_ingest/upload_store.h"

namespace fogrelay::cmaf_ingest {

class PushReceiver final : public http_client::PolledRequester {
 public:
  // Throws std::runtime_error if it cannot listen, or cannot create `directory`.
  PushReceiver(PushUrl url, const std::filesystem::path& directory);
  ~PushReceiver() override { server_.stop(); }
  PushReceiver(const PushReceiver&) = delete;
  PushReceiver& operator=(const PushReceiver&) = delete;

  http_client::RequestId start_request(http_client::Request request) override;
  void cancel_request(http_client::RequestId id) override { transfers_.erase(id); }
  void wait_for_events(Duration timeout) override;
  void process_events() override;

 private:
  class Upload;
  struct Transfer {
    http_client::Request request;
    UploadStore::ObjectPointer object;  // Null until the head is delivered.
    std::uint64_t position = 0;
    std::uint64_t end_offset = UINT64_MAX;
    TimePoint progress_time;
  };

  // These two run on the server's thread, and the second with mutex_ locked.
  [[nodiscard]] http::UploadDecision start_upload(const http::HttpRequest& request);
  [[nodiscard]] http::HttpResponse refuse_upload(unsigned status, std::string cause);
  void write_headers(const std::stop_token& stop_token);
  // Returns the argument of handle_end once the transfer is over.
  [[nodiscard]] std::optional<std::string> advance_transfer(Transfer& transfer);
  [[nodiscard]] std::string describe_failure(const std::string& cause);
  [[nodiscard]] std::optional<std::string> send_head(Transfer& transfer);

  PushUrl url_;
  std::map<http_client::RequestId, Transfer> transfers_;
  http_client::RequestId last_id_ = 0;
  HeaderDirectory directory_;  // For writer_.
  std::mutex mutex_;           // For the other members, and the content and state of each object.
  UploadStore store_;
  bool has_events_ = false;
  std::string refusal_cause_;  // Of the last refused upload.
  TimePoint refusal_time_ = infinite_past;
  std::condition_variable event_condition_;
  std::condition_variable_any write_condition_;
  http::HttpServer server_;  // Its uploads use the earlier members.
  // Of the headers that wait for writer_, so that a slow disk delays no other upload.
  std::vector<std::shared_ptr<http::HttpResponder>> header_responders_;
  std::jthread writer_;
};

}  // namespace fogrelay::cmaf_ingest
