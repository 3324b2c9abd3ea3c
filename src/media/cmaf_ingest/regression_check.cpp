#include "media/cmaf_ingest/regression_check.h"

#include <utility>

namespace fogrelay::cmaf_ingest {
namespace {

// RFC 8216bis, appendix B.1, lets a cache keep a playlist for half of a segment.
constexpr std::uint64_t max_cache_lag_segment_count = 4;
constexpr Duration min_restart_timeout = 2s;

}  // namespace

void RegressionCheck::handle_newest_manifest() { regression_time_.reset(); }

void RegressionCheck::handle_older_manifest(const OlderManifest& manifest) {
  regression_time_ = regression_time_.value_or(context_.now);
  // The last uploads of a packager may be reordered. Only a running one advances.
  const bool has_advanced = std::exchange(version_, manifest.version) < manifest.version;
  has_restarted_ |=
      (has_advanced || manifest.has_other_run_id) &&
      context_.now - *regression_time_ > std::max(min_restart_timeout, manifest.segment_duration);
  if (!manifest.last_url || !context_.fingerprints.find_fingerprint(manifest.last_url->target)) {
    has_restarted_ |= manifest.missing_segment_count > max_cache_lag_segment_count;
  } else if (std::exchange(compared_name_, manifest.last_url->target) !=
             manifest.last_url->target) {
    download_.emplace(context_,
                      DownloadOptions{.url = *manifest.last_url, .max_size = max_segment_size});
  }
}

bool RegressionCheck::poll_restart() {
  if (download_ && download_->get_response().has_ended()) {
    const auto fingerprint = context_.fingerprints.find_fingerprint(compared_name_);
    has_restarted_ |= download_->get_response().state == ResponseState::complete && fingerprint &&
                      !fingerprint->matches_prefix(download_->get_body());
    download_.reset();
  }
  if (!regression_time_ && !download_) compared_name_.clear();
  if (!std::exchange(has_restarted_, false)) return false;
  regression_time_.reset();
  return true;
}

}  // namespace fogrelay::cmaf_ingest
