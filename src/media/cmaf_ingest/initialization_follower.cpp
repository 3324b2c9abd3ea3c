#include "media/cmaf_ingest/initialization_follower.h"

#include <utility>

#include "media/cmaf_ingest/initialization_segment.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration reload_interval = 1s;
constexpr Duration retry_interval = 200ms;
constexpr Duration check_timeout = 1s;
// A just-in-time packager may write the time of each request into the segment.
constexpr Duration max_timestamp_lifetime = 3s;
constexpr Duration min_restart_duration = 1500ms;  // By which a restart delays the next segment.

// ISO/IEC 14496-12: these boxes start with a version, flags, and two times of 4 or 8 bytes.
std::string erase_timestamps(std::string content) {
  for (const std::string_view type : {"mvhd", "tkhd", "mdhd"}) {
    for (std::size_t offset = content.find(type);
         offset != std::string::npos && offset + 8 <= content.size();
         offset = content.find(type, offset + 8)) {
      content.erase(offset + 8, content[offset + 4] == 0 ? 8 : 16);
    }
  }
  return content;
}

}  // namespace

std::string format_initialization_name(const DownloadOptions& options) {
  if (!options.size) return options.url.target;
  return cmaf::format_range_name(options.url.target, options.offset,
                                 options.offset + *options.size - 1);
}

InitializationFollower::InitializationFollower(SourceContext& context, RunEvidence& evidence,
                                               DownloadOptions options)
    : context_{context},
      evidence_{evidence},
      options_{std::move(options)},
      name_{format_initialization_name(options_)} {}

void InitializationFollower::advance_download() {
  if (download_ && download_->get_response().has_ended()) {
    ++reload_count_;
    handle_response();
    download_.reset();
  }
  if (!download_ && (context_.now >= reload_time_ || reload_count_ < requested_count_))
    download_.emplace(context_, options_);
}

InitializationFollower::Check InitializationFollower::start_check(Duration segment_duration) {
  has_late_media_ |= context_.now - std::exchange(media_time_, context_.now) >=
                     segment_duration + std::max(segment_duration / 2, min_restart_duration);
  requested_count_ = reload_count_ + (download_ ? 2 : 1);
  return {requested_count_, context_.now + check_timeout};
}

bool InitializationFollower::poll_check(const Check& check) {
  advance_download();
  if (context_.has_restarted) return false;
  if (confirmed_count_ >= check.reload_count) return true;
  if (reload_count_ < check.reload_count && context_.now < check.deadline) return false;
  context_.multiplexer.withdraw_document(name_);
  return true;
}

// A restarted packager may change nothing else, but it interrupts the media. A cache in front of a
// just-in-time packager does not. So the next segment decides, and the old version stays till then.
bool InitializationFollower::accept_timestamps() {
  if (context_.has_volatile_timestamps || context_.now - version_time_ <= max_timestamp_lifetime)
    return true;
  if (confirmed_count_ >= requested_count_) return false;
  (has_late_media_ ? context_.has_restarted : context_.has_volatile_timestamps) = true;
  return !has_late_media_;
}

void InitializationFollower::handle_response() {
  const Response& response = download_->get_response();
  const std::string content{download_->get_body()};
  if (response.state == ResponseState::failed || content.empty()) {
    reload_time_ = context_.now + retry_interval;
    // FFmpeg truncates the file when it starts, and writes it with the first frame.
    return context_.report_error(options_.url,
                                 response.error.empty() ? "the file is empty" : response.error);
  }
  const std::string* previous = context_.multiplexer.find_document(name_);
  const bool is_finalized = previous != nullptr && content.size() >= previous->size() &&
                            is_finalized_prefix(*previous, content);
  reload_time_ = context_.now + reload_interval;
  if (previous != nullptr && *previous != content && !is_finalized) {
    if (erase_timestamps(*previous) != erase_timestamps(content)) {
      context_.has_restarted = true;
      return;
    }
    if (!accept_timestamps())
      return context_.multiplexer.set_expiry_time(name_, context_.get_expiry_time(reload_interval));
  }
  if (reload_count_ >= requested_count_) has_late_media_ = false;
  if (previous == nullptr || *previous != content) version_time_ = context_.now;
  // The object of a byte range also has the media, so it is as new as the last segment.
  if (confirmed_count_ == 0 && !options_.size)
    evidence_.min_modification_time = response.modification_time;
  // A restarted packager replaces its initialization segments one after the other. One with the
  // previous run's bytes is valid only once media of this run has arrived for it.
  const std::uint32_t checksum = extend_checksum(initial_checksum, to_byte_view(content));
  const std::optional<Fingerprint> old = context_.fingerprints.find_fingerprint(name_);
  if (old && old->run_index < context_.run_index && old->checksum == checksum) {
    evidence_.add_modification_time(context_.previous_run_modification_time);
    if (requested_count_ == 0 || reload_count_ < requested_count_) return;
  }
  confirmed_count_ = reload_count_;
  context_.fingerprints.add_fingerprint(name_, {context_.run_index, content.size(), checksum});
  context_.multiplexer.publish_document({name_, content}, {},
                                        context_.get_expiry_time(reload_interval));
}

}  // namespace fogrelay::cmaf_ingest
