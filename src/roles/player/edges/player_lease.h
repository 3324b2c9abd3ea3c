// A player's admission: the lease that proves it, and the grace period that ends it.
#pragma once

#include <algorithm>
#include <utility>

#include "base/settings.h"
#include "base/stream/player_output.h"
#include "transport/channel_client.h"
#include "wire/messages.h"

namespace fogrelay::player {

enum class LeaseState : std::uint8_t {
  none,
  active,
  ended,  // The player was out of contact for longer than the grace period, and must join again.
};

class PlayerLease {
 public:
  // `identity` holds the lease, and presents it on new channels. The references must outlive *this.
  PlayerLease(const Settings& settings, ClientIdentity& identity, PlayerOutput& output)
      : grace_period_(settings.grace_period),
        hold_duration_(get_hold_duration(settings)),
        bytes_(identity.lease),
        queue_bytes_(identity.queue_lease),
        output_(output) {}

  // `bytes` is a new or extended lease.
  void accept_lease(TimePoint now, const Bytes& bytes) {
    bytes_ = bytes;
    queue_bytes_.clear();
    queue_ticket_.reset();
    if (std::exchange(state_, LeaseState::active) == LeaseState::active) return;
    admission_time_ = now;
    stream_start_time_ = std::min(stream_start_time_, now);
    reported_overflow_url_.reset();
    output_.report_notice(PlayerNotice::admitted, {});
  }
  // `bytes` lets a waiting player reconnect after its token has expired.
  void accept_queue_lease(const Bytes& bytes) { queue_bytes_ = bytes; }
  void accept_queue_ticket(const QueueTicket& ticket) {
    if (!is_active()) queue_ticket_ = ticket;
  }
  // Call when another notice has replaced `waiting`, so that report_wait gives it again.
  void forget_reported_wait() {
    reported_overflow_url_.reset();
    is_end_reported_ = has_ended();
  }
  // Tells the viewer, once for each join and each new URL, that the player waits for admission.
  // Edges can disagree, so a URL stays in force for as long as one of them repeats it.
  void report_wait(std::string_view overflow_url) {
    constexpr Duration url_timeout = 5s;  // Exceeds the interval of a waiting player's requests.
    const bool is_repeated = reported_overflow_url_ == overflow_url;
    const bool has_current_url = reported_overflow_url_ && !reported_overflow_url_->empty() &&
                                 contact_time_ - overflow_url_time_ < url_timeout;
    if (is_active() || (has_current_url && !is_repeated)) return;
    overflow_url_time_ = contact_time_;
    if (is_repeated) return;
    reported_overflow_url_ = overflow_url;
    output_.report_notice(PlayerNotice::waiting, overflow_url);
  }
  // Records that an edge or a fog node received a renewal that the player sent at `send_time`.
  void record_contact(TimePoint send_time) {
    constexpr Duration min_outage_duration = 3s;  // An edge's renewal_timeout.
    if (send_time - contact_time_ > min_outage_duration) outage_end_time_ = send_time;
    contact_time_ = std::max(contact_time_, send_time);
  }
  // An edge gave the admission to another player of the account at `time`. That ends the lease,
  // unless the player has had contact ever since, or has a later admission.
  void record_takeover(TimePoint time) {
    is_taken_over_ |= is_active() && time > admission_time_ && time < outage_end_time_;
  }
  // The stream of a suspended player has stopped. A new one starts now, or at its next admission.
  void record_suspension(TimePoint now, Duration duration) {
    if (duration <= grace_period_) return;
    resume_time_ = now - 1us;  // An age of zero stands for an unknown one.
    stream_start_time_ = is_active() && duration <= hold_duration_ ? resume_time_ : infinite_future;
  }
  // Returns true if this call ended the lease.
  [[nodiscard]] bool end_if_expired(TimePoint now) {
    if (state_ != LeaseState::active || (now - contact_time_ <= hold_duration_ && !is_taken_over_))
      return false;
    is_taken_over_ = is_end_reported_ = false;
    state_ = LeaseState::ended;
    return true;
  }

  [[nodiscard]] bool is_active() const { return state_ == LeaseState::active; }
  [[nodiscard]] bool has_ended() const { return state_ == LeaseState::ended; }
  // False once a denial or an error has told the viewer that the session is over.
  [[nodiscard]] bool has_unreported_end() const { return has_ended() && !is_end_reported_; }
  // Requires an admission.
  [[nodiscard]] TimePoint get_admission_time() const { return admission_time_; }
  // For PlayerUpdate::session_age, which ranks an account's streams. After an outage the stream
  // regains its rank, but only after the overlap that a change of device may have.
  [[nodiscard]] Duration get_stream_age(TimePoint now) const {
    constexpr Duration allowed_overlap = 6s;  // Below StreamCounter's tolerated_overlap.
    const TimePoint start_time = std::max(admission_time_, resume_time_);
    const Duration age = now - start_time;
    return age <= allowed_overlap ? age : now - std::min(stream_start_time_, start_time);
  }
  [[nodiscard]] const Bytes& get_bytes() const { return bytes_; }
  [[nodiscard]] const Bytes& get_queue_bytes() const { return queue_bytes_; }
  [[nodiscard]] const std::optional<QueueTicket>& get_queue_ticket() const { return queue_ticket_; }

 private:
  Duration grace_period_;
  Duration hold_duration_;
  Bytes& bytes_;
  Bytes& queue_bytes_;
  std::optional<QueueTicket> queue_ticket_;
  PlayerOutput& output_;
  LeaseState state_ = LeaseState::none;
  std::optional<std::string> reported_overflow_url_;  // Unset until the wait is reported.
  TimePoint overflow_url_time_;
  TimePoint admission_time_;
  TimePoint stream_start_time_ = infinite_future;
  TimePoint resume_time_ = infinite_past;
  TimePoint contact_time_ = infinite_past;
  TimePoint outage_end_time_ = infinite_past;
  bool is_taken_over_ = false;
  bool is_end_reported_ = false;
};

}  // namespace fogrelay::player
