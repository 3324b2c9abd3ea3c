#include "media/cmaf_ingest/media_download.h"

#include <utility>

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration min_poll_interval = 25ms;
constexpr Duration retry_interval = 200ms;
constexpr Duration blocking_timeout = 500ms;
constexpr Duration withdrawal_timeout = 1500ms;  // Then a missing object is left to the CDN.
// A missing name may be the first one of a restarted packager, whose manifest follows in this time.
constexpr Duration revival_delay = 1500ms;
constexpr Duration pull_retry_timeout = 10s;

}  // namespace

MediaDownload::MediaDownload(SourceContext& context, RunEvidence& evidence, MediaOptions options)
    : context_{context},
      options_{std::move(options)},
      name_{options_.download.url.target},
      download_{context, options_.download},
      check_{context, evidence, download_, options_.schedule},
      is_final_request_{options_.schedule.is_listed} {
  if (is_final_request_) finish_time_ = context.now;
  context.multiplexer.announce_object(name_, options_.destination);
}

MediaDownload::~MediaDownload() {
  if (is_complete_ || options_.download.size) return;  // Further ranges need the object.
  record_fingerprint();
  context_.multiplexer.cancel_object(name_);
}

void MediaDownload::mark_finished() { finish_time_ = finish_time_.value_or(context_.now); }

void MediaDownload::advance_download(Duration poll_interval) {
  if (is_done()) return;
  const Response& response = download_.get_response();
  if (!response_time_) {
    check_.examine_response(is_final_request_);
    if (response.has_ended()) handle_response_end();
  }
  is_available_ |= has_usable_response();
  if (is_request_due(poll_interval)) send_request();
}

bool MediaDownload::is_done() const {
  if (is_complete_) return true;
  if (!is_withdrawn_ || !response_time_ || has_usable_response()) return false;
  // Viewers would discard the later ranges of an object for an earlier one.
  if (options_.is_optional || options_.download.size) return true;
  return context_.now - *finish_time_ >
         (context_.is_pushed ? upload_retention : pull_retry_timeout);
}

bool MediaDownload::is_blocking() const {
  if (is_done()) return false;
  if (options_.download.size) return true;
  if (!finish_time_ || is_withdrawn_) return false;
  if (is_final_request_ && failure_time_) return false;
  if (has_usable_response() && published_size_ == 0) return true;  // It waits for the reload.
  // A stream that the packager still writes may last, but a download only needs progress.
  const TimePoint progress_time =
      download_.get_response().is_chunked && !options_.schedule.is_listed
          ? *finish_time_
          : std::max(*finish_time_, download_.get_growth_time());
  return context_.now - progress_time < blocking_timeout;
}

// Each retry of an interrupted upload brings the same prefix, so only its end revives an object.
bool MediaDownload::has_usable_response() const {
  const bool is_complete = download_.get_response().state == ResponseState::complete;
  return check_.get_provenance() >= Provenance::plausible && (is_complete || !is_withdrawn_) &&
         (!download_.get_body().empty() ||
          (is_complete && (is_final_request_ || context_.is_pushed)));
}

bool MediaDownload::is_request_due(Duration poll_interval) const {
  if (!response_time_ || (has_usable_response() && !is_response_published_)) return false;
  if (finish_time_ && !is_final_request_) return true;
  const Response& response = download_.get_response();
  Duration interval = finish_time_ ? retry_interval : poll_interval;
  if (has_usable_response() && response.state == ResponseState::complete) {
    interval = std::clamp<Duration>((context_.now - download_.get_growth_time()) / 4,
                                    min_poll_interval, retry_interval);
  } else if (is_withdrawn_ && !context_.is_pushed) {
    interval = 5 * retry_interval;
  } else if (check_.get_provenance() == Provenance::suspect) {  // Each poll is a whole download.
    interval = std::max(interval, 2 * min_poll_interval);
  } else if (response.state == ResponseState::failed && !response.is_absent()) {
    interval = std::max(interval, retry_interval);
  }
  return context_.now - *response_time_ >= interval;
}

void MediaDownload::send_request() {
  is_final_request_ = finish_time_.has_value();
  const Provenance provenance = check_.get_provenance();
  const bool has_prefix = download_.get_response().state == ResponseState::complete &&
                          (provenance == Provenance::present ||
                           (provenance == Provenance::plausible && !is_final_request_));
  response_time_.reset();
  is_response_published_ = false;
  download_.send_request(provenance == Provenance::outdated ? RequestScope::if_modified
                         : has_prefix                       ? RequestScope::suffix
                                                            : RequestScope::whole);
}

void MediaDownload::handle_response_end() {
  response_time_ = context_.now;
  const Response& response = download_.get_response();
  const bool has_failed = response.state == ResponseState::failed;
  if (!has_failed && check_.get_provenance() >= Provenance::plausible) return failure_time_.reset();
  failure_time_ = failure_time_.value_or(context_.now);
  if (is_withdrawn_) return;
  is_withdrawn_ = is_final_request_ &&
                  (options_.is_optional || context_.now - *failure_time_ >= withdrawal_timeout);
  if (is_withdrawn_ ? !options_.is_optional : has_failed && !response.is_absent()) {
    context_.report_error(options_.download.url,
                          has_failed && response.status != 304
                              ? response.error
                              : "the source still has the file of the packager's previous run");
  }
  if (!is_withdrawn_) return;
  if (context_.is_pushed && !options_.is_optional) context_.multiplexer.mark_damage();
  context_.multiplexer.cancel_object(name_);
  discard_published_bytes();
}

void MediaDownload::discard_published_bytes() {
  published_size_ = 0;
  published_checksum_ = initial_checksum;
  initialization_check_.reset();
}

void MediaDownload::publish_bytes() {
  if (is_response_published_ || !has_usable_response()) return;
  if (is_withdrawn_ && context_.now < response_time_.value_or(context_.now) + revival_delay) return;
  if (replacement_count_ != download_.get_replacement_count()) {
    replacement_count_ = download_.get_replacement_count();
    discard_published_bytes();
  }
  if (InitializationFollower* initialization = options_.initialization.get();
      initialization != nullptr && published_size_ == 0) {
    if (!initialization_check_)
      initialization_check_ = initialization->start_check(options_.max_segment_duration);
    if (!initialization->poll_check(*initialization_check_)) return;
  }
  TrackMultiplexer& multiplexer = context_.multiplexer;
  const Response& response = download_.get_response();
  const ByteView body = to_byte_view(download_.get_body());
  if (published_size_ == 0) {
    multiplexer.announce_object(name_, options_.destination);
    if (const auto handle_start = std::exchange(options_.handle_start, {})) handle_start();
  }
  if (body.size() > published_size_) {
    const ByteView bytes = body.subspan(published_size_);
    multiplexer.add_bytes(name_, options_.download.offset + published_size_, bytes);
    published_size_ = body.size();
    published_checksum_ = extend_checksum(published_checksum_, bytes);
  }
  modification_time_ = response.modification_time;
  is_response_published_ = response_time_.has_value();
  // A file's size says nothing, because the packager may still be writing it. The end of a chunked
  // response is the packager's own, unless the response is a copy of such a file.
  const bool is_streamed = response.is_chunked && check_.get_provenance() == Provenance::present &&
                           (!response.modification_time || check_.is_live_response());
  is_complete_ = response.state == ResponseState::complete &&
                 (is_final_request_ || is_streamed || context_.is_pushed);
  if (is_complete_ && !options_.download.size) {
    multiplexer.end_object(name_, body.size());
    record_fingerprint();
  }
}

void MediaDownload::record_fingerprint() {
  if (published_size_ == 0) return;
  context_.fingerprints.add_fingerprint(
      name_, {context_.run_index, published_size_, published_checksum_, modification_time_});
}

}  // namespace fogrelay::cmaf_ingest
