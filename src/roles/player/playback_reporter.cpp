#include "roles/player/playback_reporter.h"

#include "transport/playback_counts.h"

namespace fogrelay::player {
namespace {

// A waiting player asks several edges together, and its offer stays with one of them.
constexpr Duration offer_timeout = 2s;
constexpr Duration max_report_interval = 3s;  // After a longer one, the player was suspended.
constexpr std::size_t max_delay_count = 8192;

std::uint32_t get_age_s(TimePoint now, TimePoint time) {
  return time > now ? 0 : static_cast<std::uint32_t>((now - time) / 1s + 1);
}

}  // namespace

void PlaybackReporter::start_session(std::optional<std::uint64_t> account) {
  const bool is_same_account = std::exchange(account_, account) == account;
  totals_ = is_same_account ? subtract_totals(totals_, recorded_totals_) : PlaybackTotals{};
  recorded_totals_ = {};
  offer_.reset();
  start_time_ = admission_time_ = infinite_future;
  edges_.clear();
  counting_site_id_.reset();
}

void PlaybackReporter::record_admission(TimePoint now, const std::optional<MatchId>& match) {
  admission_time_ = now;
  has_uncounted_start_ = true;
  for (auto& [site_id, edge] : edges_) edge.start_report_time = infinite_future;
  first_admission_time_ = std::min(first_admission_time_, now);
  if (std::exchange(match_, match) != match) has_skipped_ = false;
}

void PlaybackReporter::add_skip(SkipReason reason) {
  ++totals_.skipped_count;
  totals_.refused_count += reason == SkipReason::refused ? 1 : 0;
  totals_.corrupt_count += reason == SkipReason::corrupt ? 1 : 0;
  ++unaccepted_.skipped_count;
  if (!std::exchange(has_skipped_, true)) ++unaccepted_.first_skip_count;
}

void PlaybackReporter::add_delay(TimePoint now, Duration delay) {
  play_time_ = now;
  if (now - delay < admission_time_) return;  // A join's first chunks are old by design.
  max_delay_ = std::max(max_delay_, delay);
  if (delay_codes_.size() < max_delay_count) delay_codes_.push_back(encode_delay(delay));
}

std::optional<PlaybackReport> PlaybackReporter::make_report(TimePoint now,
                                                            const ReportTarget& target,
                                                            bool is_admitted) {
  start_time_ = std::min(start_time_, now);
  measure_absence(now);
  const bool can_accept = target.is_home && is_responsive(now, target);
  // An edge whose answers are lost must not keep the offer, which another edge will get.
  if (offer_ &&
      (offer_->site_id == target.site_id ? !can_accept
                                         : can_accept && now - offer_->send_time > offer_timeout)) {
    offer_.reset();
  }
  if (!offer_ && can_accept && unaccepted_ != ViewerCounts{}) make_offer(now, target.site_id);
  PlaybackReport report = describe_counts(now, target.site_id);
  report.presence = assign_presence(now, target, is_admitted);
  // An update at the time of the admission has no session age, so the edge would not count it.
  if (has_uncounted_start_ && target.is_home && is_admitted && now > admission_time_) {
    report.has_uncounted_start = true;
    TimePoint& report_time = edges_[target.site_id].start_report_time;
    report_time = std::min(report_time, now);
  }
  // The edge may have counted an offer that has been withdrawn.
  if (!target.is_home && get_answer_time(target.site_id) == infinite_past) return std::nullopt;
  return report;
}

PlaybackReport PlaybackReporter::make_leaving_report(TimePoint now, const ReportTarget& target,
                                                     bool is_last_offer) {
  if (offer_ && offer_->site_id == target.site_id) offer_.reset();
  if (is_last_offer) make_offer(now, target.site_id);
  const PlaybackReport report = describe_counts(now, target.site_id);
  if (is_last_offer && is_responsive(now, target)) {
    accept_offer();
    recorded_totals_ = totals_;
  }
  if (counting_site_id_ == target.site_id) counting_site_id_.reset();
  return report;
}

bool PlaybackReporter::handle_answer(TimePoint now, std::uint32_t site_id, TimePoint send_time) {
  edges_[site_id].answer_time = answer_time_ = now;
  if (send_time >= edges_[site_id].start_report_time) has_uncounted_start_ = false;
  if (offer_ && offer_->site_id == site_id && send_time >= offer_->send_time) accept_offer();
  if (counting_site_id_ != site_id || send_time < release_time_) return false;
  counting_site_id_.reset();
  return is_arriving_;
}

TimePoint PlaybackReporter::get_answer_time(std::uint32_t site_id) const {
  const auto entry = edges_.find(site_id);
  return entry == edges_.end() ? infinite_past : entry->second.answer_time;
}

bool PlaybackReporter::is_responsive(TimePoint now, const ReportTarget& target) const {
  return !target.is_silent && get_answer_time(target.site_id) > now - viewer_silence_timeout;
}

void PlaybackReporter::measure_absence(TimePoint now) {
  const TimePoint start_time = std::exchange(report_time_, now);
  if (admission_time_ > now || start_time < now - max_report_interval) return;
  const TimePoint absence_time = std::max(
      {start_time, answer_time_ + viewer_silence_timeout, play_time_ + viewer_stall_threshold});
  if (now > absence_time) {
    unaccepted_.absence_ms += static_cast<std::uint32_t>(now.time_since_epoch() / 1ms -
                                                         absence_time.time_since_epoch() / 1ms);
  }
}

void PlaybackReporter::make_offer(TimePoint now, std::uint32_t site_id) {
  offer_ = {site_id, now, unaccepted_, delay_codes_.size()};
}

void PlaybackReporter::accept_offer() {
  const Offer offer = std::exchange(offer_, std::nullopt).value();
  ViewerCounts& accepted = edges_[offer.site_id].accepted;
  for (const auto member : viewer_count_members) {
    accepted.*member += offer.counts.*member;
    unaccepted_.*member -= offer.counts.*member;
  }
  delay_codes_.erase(delay_codes_.begin(),
                     delay_codes_.begin() + static_cast<std::ptrdiff_t>(offer.delay_count));
}

ViewerPresence PlaybackReporter::assign_presence(TimePoint now, const ReportTarget& target,
                                                 bool is_admitted) {
  if (!target.is_home) {
    if (counting_site_id_ == target.site_id) release_time_ = std::min(release_time_, now);
    return ViewerPresence::elsewhere;
  }
  if (counting_site_id_ && counting_site_id_ != target.site_id) {
    const bool has_expired =
        now - std::max(get_answer_time(*counting_site_id_), counting_start_time_) >
        viewer_silence_timeout + viewer_expiry_interval;
    is_arriving_ = is_admitted && !has_expired;
    if (is_arriving_) return ViewerPresence::arriving;
    // A waiting player asks several edges, and stays with one of them for as long as that answers.
    if (!is_admitted && !(has_expired && is_responsive(now, target)))
      return ViewerPresence::elsewhere;
  }
  if (std::exchange(counting_site_id_, target.site_id) != target.site_id)
    counting_start_time_ = now;
  release_time_ = infinite_future;
  is_arriving_ = false;
  return ViewerPresence::counted;
}

PlaybackReport PlaybackReporter::describe_counts(TimePoint now, std::uint32_t site_id) {
  PlaybackReport report{.accepted = edges_[site_id].accepted,
                        .playing_age_s = get_age_s(now, first_admission_time_),
                        .session_age_s = get_age_s(now, start_time_)};
  if (offer_ && offer_->site_id == site_id) {
    report.offered = offer_->counts;
    report.delay_ranks = encode_delay_ranks(std::span{delay_codes_}.first(offer_->delay_count));
  }
  return report;
}

}  // namespace fogrelay::player
