// Serves a CMAF stream under the source's own paths: from the player's chunks if they have the
// object, and otherwise from the CDN.
#pragma once

#include <list>

#include "media/cmaf_gateway/cdn_forwarder.h"
#include "media/cmaf_gateway/object_response.h"

namespace fogrelay::cmaf_gateway {

struct GatewayCounters {
  std::uint64_t served_count = 0;  // Of requests.
  std::uint64_t forwarded_count = 0;
  std::uint64_t continued_count = 0;  // Begun from the store, and then passed to the CDN.
  std::uint64_t aborted_count = 0;
  std::uint64_t served_size = 0;  // Of the segments and parts of served_count.
};

// Call the methods on the server's thread, and stop the server before the destructor.
class Gateway {
 public:
  // `cdn` must outlive *this.
  Gateway(CdnForwarder& cdn, cmaf::StoreLimits limits, TimePoint now)
      : store_{limits}, proxy_{cdn}, start_time_{now} {}

  // `base_path` is the secret path that preceded `request.target`, if the server has one.
  void handle_request(TimePoint now, const http::HttpRequest& request,
                      std::shared_ptr<http::HttpResponder> responder, std::string base_path = "");
  void add_chunk(TimePoint now, const PlayedChunk& chunk);
  void handle_held_chunk(TimePoint now) { store_.handle_held_chunk(now); }
  void handle_gap() { store_.handle_gap(); }
  void handle_silence(TimePoint now);  // No chunk is expected in time, so the CDN takes over.
  void handle_timeout(TimePoint now);  // Call it several times a second.
  // While it is set, every request gets status 403, and none reaches the CDN.
  void set_denied(bool is_denied) { is_denied_ = is_denied; }

  [[nodiscard]] const GatewayCounters& get_counters() const { return counters_; }
  [[nodiscard]] const cmaf::SourceDescription& get_source() const { return store_.get_source(); }
  [[nodiscard]] const std::string& get_manifest_path() const { return get_source().manifest_path; }
  [[nodiscard]] bool has_manifest() const {
    return store_.find_document(get_manifest_path()) != nullptr;
  }
  // The tracks whose video the players have requested most recently.
  [[nodiscard]] std::vector<TrackId> list_requested_tracks() const;

 private:
  struct OpenRequest {
    http::HttpRequest http_request;
    ObjectRequest request;
    std::shared_ptr<http::HttpResponder> responder;
    TimePoint deadline;
    std::string base_path;
    ObjectResponse response;
  };

  void advance_requests(TimePoint now);
  [[nodiscard]] bool advance_request(TimePoint now, OpenRequest& open);  // True once it is done.
  [[nodiscard]] bool select_answer(TimePoint now, OpenRequest& open);    // The same. It may throw.
  [[nodiscard]] ResponseState answer_from_store(TimePoint now, OpenRequest& open);
  [[nodiscard]] ResponseState send_document(TimePoint now, const OpenRequest& open,
                                            const cmaf::StoredDocument& document) const;
  [[nodiscard]] ResponseState send_object(OpenRequest& open,
                                          const cmaf::StoredObject& object) const;
  [[nodiscard]] bool lags_client(const cmaf::StoredDocument& playlist) const;
  static void fail_request(const OpenRequest& open, http::HttpResponse response);
  void forward_request(const OpenRequest& open);
  [[nodiscard]] std::optional<UrlRewrite> find_rewrite(const OpenRequest& open) const;
  void record_requested_track(TimePoint now, const ObjectRequest& request);

  cmaf::ObjectStore store_;
  CdnForwarder& proxy_;
  TimePoint start_time_;
  bool is_denied_ = false;
  std::list<OpenRequest> requests_;
  GatewayCounters counters_;
  std::map<TrackId, TimePoint> track_request_times_;
};

}  // namespace fogrelay::cmaf_gateway
