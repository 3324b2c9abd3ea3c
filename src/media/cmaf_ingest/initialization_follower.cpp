#include "media/cmaf_ingest/initialization_follower.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration reload_interval = 1s;

}  // namespace

InitializationFollower::InitializationFollower(SourceContext& context, DownloadOptions options)
    : context_{context}, options_{std::move(options)}, name_{options_.url.target} {
  if (options_.size)
    name_ = cmaf::format_range_name(name_, options_.offset, options_.offset + *options_.size - 1);
}

bool InitializationFollower::advance_download() {
  if (!download_ && context_.now >= reload_time_) download_.emplace(context_, options_);
  if (download_ && download_->poll_completion()) {
    context_.multiplexer.publish_document({name_, download_->get_body()}, {},
                                          context_.get_expiry_time(reload_interval));
    download_.reset();
    reload_time_ = context_.now + reload_interval;
    is_published_ = true;
  }
  return is_published_;
}

}  // namespace fogrelay::cmaf_ingest
