#include "media/cmaf_ingest/provenance_check.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr Duration max_upload_reordering = 4s;  // Two uploads may finish in the other order.
constexpr Duration lag_tolerance = 2s;
constexpr Duration replacement_timeout = 1500ms;  // A manifest's upload may overtake a segment's.

}  // namespace

ProvenanceCheck::ProvenanceCheck(const SourceContext& context, RunEvidence& evidence,
                                 const Download& download, const ObjectSchedule& schedule)
    : context_{context},
      evidence_{evidence},
      download_{download},
      schedule_{schedule},
      start_time_{context.now} {
  const DownloadOptions& options = download.get_options();
  const auto fingerprint = context.fingerprints.find_fingerprint(options.url.target);
  if (fingerprint && fingerprint->run_index < context.run_index && !options.size)
    old_fingerprint_ = fingerprint;
  if (context.is_pushed) provenance_ = Provenance::present;  // The store holds only one run.
}

void ProvenanceCheck::examine_response(bool is_finished) {
  const Response& response = download_.get_response();
  if (response.state == ResponseState::waiting || response.state == ResponseState::failed) {
    was_absent_ |= response.is_absent();
    if (response.is_absent()) evidence_.expects_old_files = false;
    return;
  }
  response_duration_ = response.is_chunked ? context_.now - response.head_time : 0s;
  if (response.modification_time) evidence_.expects_old_files = false;
  if (provenance_ == Provenance::present) return;
  if (is_outdated(response)) {
    provenance_ = Provenance::outdated;
    outdated_time_ = response.modification_time.value_or(0s);
  } else if (download_.get_replacement_count() > 0) {
    provenance_ = Provenance::present;
    evidence_.difference = RunDifference::different;
    evidence_.expects_old_files = !response.modification_time;
  } else if (shows_present_run(response)) {
    provenance_ = Provenance::present;
  } else if (response.state == ResponseState::complete) {
    provenance_ = classify_complete_response(is_finished);
    first_size_ = first_size_.value_or(download_.get_body().size());
  } else if (!first_size_ &&
             (is_live_response() || (!old_fingerprint_ && !evidence_.expects_old_files))) {
    provenance_ = Provenance::plausible;
  }
  if (provenance_ == Provenance::present && response.modification_time && !schedule_.is_listed) {
    evidence_.add_modification_time(*response.modification_time - schedule_.duration -
                                    max_upload_reordering);
  }
}

// A manifest may list an old file on purpose, such as an advertisement.
bool ProvenanceCheck::is_outdated(const Response& response) const {
  return !evidence_.has_prepared_files && response.modification_time &&
         response.modification_time < evidence_.min_modification_time &&
         (!schedule_.is_listed ||
          (old_fingerprint_ && old_fingerprint_->modification_time == response.modification_time));
}

bool ProvenanceCheck::shows_present_run(const Response& response) const {
  const bool has_grown = first_size_ && download_.get_body().size() > *first_size_;
  const bool is_newer =
      response.modification_time && evidence_.min_modification_time &&
      (!old_fingerprint_ || old_fingerprint_->modification_time != response.modification_time);
  // The download of a finished file is several times as fast as the stream.
  const bool is_streamed = is_live_response() && response_duration_ >= schedule_.duration / 2;
  return was_absent_ || has_grown || is_newer ||
         (schedule_.is_listed ? !old_fingerprint_ : is_streamed);
}

Provenance ProvenanceCheck::classify_complete_response(bool is_finished) {
  const bool has_old_bytes =
      old_fingerprint_ && old_fingerprint_->matches_prefix(download_.get_body());
  if (old_fingerprint_ && !has_old_bytes) {
    evidence_.difference = RunDifference::different;
    return Provenance::present;
  }
  const bool runs_differ = evidence_.difference == RunDifference::different;
  if (schedule_.is_listed) {
    return runs_differ && context_.now - start_time_ < replacement_timeout ? Provenance::suspect
                                                                           : Provenance::present;
  }
  const Duration lateness = context_.wall_time - schedule_.end_time;
  const bool is_early = !first_size_ && lateness < 0s;
  if (!has_old_bytes && !is_early && provenance_ != Provenance::suspect)
    return Provenance::plausible;
  if (runs_differ) return Provenance::suspect;
  // A run may repeat the bytes of the previous one, as for silence, or be ahead of its MPD.
  if (is_finished) return Provenance::plausible;
  if (lateness <
      (evidence_.difference == RunDifference::equal ? 0s : schedule_.duration + lag_tolerance))
    return Provenance::suspect;
  evidence_.difference = RunDifference::equal;
  return Provenance::plausible;
}

}  // namespace fogrelay::cmaf_ingest
