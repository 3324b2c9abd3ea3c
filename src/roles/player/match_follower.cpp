#include "roles/player/match_follower.h"

#include <utility>

#include "base/invariant.h"
#include "base/random.h"
#include "wire/credentials.h"
#include "wire/jwt_encoding.h"
#include "wire/stripe_packet.h"

namespace fogrelay::player {
namespace {

// The whole audience ends at once, so its new handshakes are spread out.
constexpr Duration max_restart_delay = 5s;
// An edge starts no session at a chunk that is older than the playout deadline plus this margin.
constexpr Duration start_age_margin = 5s;
// For the reset of a stale channel, a handshake and an update, before a change of account.
constexpr Duration reconnect_timeout = 2s;
// The origins may be stopped for a whole break, so the interval is this share of the wait so far.
constexpr double index_query_backoff_ratio = 1.0 / 30;
constexpr Duration min_index_query_interval = 2s;
constexpr Duration max_index_query_interval = 1min;
constexpr Duration cutoff_query_interval = 500ms;

class MatchFollower final : public Player, PlayerOutput {
 public:
  MatchFollower(PlayerConfig config, PlayerOutput& output, TimePoint now,
                SessionFactory create_session)
      : config_(std::move(config)),
        output_(output),
        create_session_(std::move(create_session)),
        account_(hash_token_subject(config_.token)),
        session_(create_session_(config_, {*this, log_}, now)) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    log_.advance_time(now);
    if (!restart_time_ || has_packet_type(datagram, PacketType::index_reply))
      session_->handle_datagram(now, source, datagram);
  }

  void handle_timeout(TimePoint now) override {
    log_.advance_time(now);
    if (has_new_account_) try_change_account(now);
    query_index(now);
    if (is_suspended_ || now < restart_time_) return;
    if (std::exchange(restart_time_, std::nullopt)) start_session(now);
    session_->handle_timeout(now);
    if (std::exchange(is_session_obsolete_, false)) return end_session(now);
    if (std::exchange(is_rejoin_denied_, false) || session_->is_outside_rollout())
      return replace_suspended_session(now);
    // A session that has just been denied has no further timeout.
    if (has_new_account_) try_change_account(now);
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    if (!restart_time_) session_->handle_resume(now, pause_duration);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    if (has_new_account_ && (restart_time_ || !reconnect_deadline_)) return TimePoint{};
    const TimePoint timeout = restart_time_.value_or(
        std::min(session_->get_next_timeout(), reconnect_deadline_.value_or(infinite_future)));
    return std::min({is_suspended_ ? infinite_future : timeout, log_.get_next_timeout(),
                     needs_index_queries() ? index_query_time_ : infinite_future});
  }
  [[nodiscard]] bool can_defer_input() const override {
    return !restart_time_ && session_->can_defer_input();
  }
  void shut_down(TimePoint now) override {
    log_.advance_time(now);
    if (!restart_time_) session_->shut_down(now);
  }
  [[nodiscard]] bool is_ready() const override { return log_.has_played(); }
  void collect_metrics(MetricSink& sink) const override { session_->collect_metrics(sink); }

  void set_token(std::string token) override {
    config_.token = token;
    // The admission, the limit and the revocation of a session are those of its account.
    if (const auto account = hash_token_subject(token); account && account != account_) {
      account_ = config_.ranking_key = account;
      has_new_account_ = true;
    }
    if (!has_new_account_) session_->set_token(std::move(token));
  }
  void set_excluded_tracks(const std::vector<TrackId>& track_ids) override {
    config_.excluded_track_ids = track_ids;
    session_->set_excluded_tracks(track_ids);
  }
  void set_max_rate(Bitrate max_rate) override {
    config_.max_rate = max_rate;
    session_->set_max_rate(max_rate);
  }
  [[nodiscard]] const Catalog& get_catalog() const override { return session_->get_catalog(); }
  [[nodiscard]] const ClusterInfo& get_cluster() const override { return session_->get_cluster(); }
  void set_sites(const ClusterInfo& cluster) override { session_->set_sites(cluster); }
  [[nodiscard]] bool are_servers_unreachable() const override {
    return session_->are_servers_unreachable();
  }
  void set_suspended(TimePoint now, bool is_suspended) override {
    if (std::exchange(is_suspended_, is_suspended) || !is_suspended || restart_time_) return;
    log_.advance_time(now);
    replace_suspended_session(now);
  }
  [[nodiscard]] DownlinkUse get_downlink_use() const override {
    return restart_time_ ? DownlinkUse{} : session_->get_downlink_use();
  }

 private:
  [[nodiscard]] bool needs_index_queries() const {
    return (log_.has_open_range() || log_.awaits_cutoff()) && session_->needs_index_queries();
  }

  void query_index(TimePoint now) {
    if (!log_.has_open_range()) first_index_query_time_.reset();
    if (now < index_query_time_ || !needs_index_queries()) return;
    if (!first_index_query_time_) first_index_query_time_ = now;
    index_query_time_ =
        now + std::clamp(scale_duration(now - *first_index_query_time_, index_query_backoff_ratio),
                         min_index_query_interval, max_index_query_interval);
    if (log_.awaits_cutoff()) index_query_time_ = now + cutoff_query_interval;
    session_->send_index_queries(now);
  }

  void try_change_account(TimePoint now) {
    // Only this session can report its last counts, and the next one could not join yet.
    if (!reconnect_deadline_ || session_->are_edges_silent(now))
      reconnect_deadline_ = now + reconnect_timeout;
    if (!restart_time_ && now < *reconnect_deadline_ && session_->is_channel_stale(now)) return;
    has_new_account_ = false;
    reconnect_deadline_.reset();
    if (!restart_time_) end_session(now);
    previous_lease_.clear();
    repeated_denial_.clear();
    restart_time_ = now;
  }

  // The next session is a first join, which logs nothing until it is admitted. Outside the rollout
  // it waits, and so learns the overflow URL.
  void replace_suspended_session(TimePoint now) {
    end_session(now);
    suspend_log();
    restart_time_ = now;
  }

  void suspend_log() {
    Random random{derive_key(config_.random_seed, "index query")};
    log_.suspend_log(random.generate_integer() | 1U);
    index_query_time_ = {};
  }

  void start_session(TimePoint now) {
    // The configured sites may all have been replaced since the first session.
    if (&get_cluster() != config_.cluster.get())
      config_.cluster = std::make_shared<ClusterInfo>(get_cluster());
    log_.reset_counters();
    session_ = create_session_(config_, {*this, log_, previous_lease_}, now);
  }

  void end_session(TimePoint now) {
    session_->shut_down(now);
    previous_lease_ = session_->get_lease();
    log_.end_session(now + config_.cluster->settings.playout_deadline + start_age_margin);
    Random random{derive_key(config_.random_seed, "next session")};
    config_.random_seed = random.generate_key<Key256>();
    first_index_query_time_.reset();
    index_query_time_ = now + min_index_query_interval / 2;
    restart_time_ = now + scale_duration(max_restart_delay, random.generate_fraction());
  }

  void play_chunk(const PlayedChunk& /*chunk*/) override {
    check_invariant(false, "only the playback log emits plays");
  }
  void report_skip(SequenceNumber /*sequence*/, SkipReason /*reason*/) override {
    check_invariant(false, "only the playback log emits skips");
  }

  void report_notice(PlayerNotice notice, std::string_view detail) override {
    using enum PlayerNotice;
    if (has_new_account_ && notice == access_denied) return;  // It concerns the previous account.
    if (notice == access_denied) {
      suspend_log();
      is_rejoin_denied_ = session_->is_rejoining();
      // The session that replaces a denied one is denied again.
      if (std::exchange(repeated_denial_, is_rejoin_denied_ ? detail : "") == detail) return;
    } else if (notice == waiting || notice == admitted) {
      repeated_denial_.clear();
    }
    // Servers may be stopped between matches, which interrupts nothing.
    if (has_ended_ &&
        (notice == ended || notice == servers_unreachable || notice == servers_reachable))
      return;
    has_ended_ = notice == ended;
    is_session_obsolete_ |= has_ended_;
    output_.report_notice(notice, detail);
  }

  PlayerConfig config_;
  PlayerOutput& output_;
  PlaybackLog log_{output_, config_.cluster->settings.playout_deadline};
  SessionFactory create_session_;
  std::optional<std::uint64_t> account_;  // From hash_token_subject.
  bool has_new_account_ = false;
  std::optional<TimePoint> reconnect_deadline_;  // For the session of the previous account.
  bool has_ended_ = false;                       // As last reported.
  bool is_session_obsolete_ = false;
  bool is_rejoin_denied_ = false;
  bool is_suspended_ = false;    // restart_time_ is then set.
  std::string repeated_denial_;  // The detail of the notice that has set is_rejoin_denied_.
  Bytes previous_lease_;
  std::optional<TimePoint> restart_time_;            // Set while session_ is shut down.
  std::optional<TimePoint> first_index_query_time_;  // Since the log last had no open range.
  TimePoint index_query_time_;                       // The earliest of the next query.
  std::unique_ptr<Session> session_;
};

}  // namespace

std::unique_ptr<Player> follow_matches(PlayerConfig config, PlayerOutput& output, TimePoint now,
                                       SessionFactory create_session) {
  return std::make_unique<MatchFollower>(std::move(config), output, now, std::move(create_session));
}

}  // namespace fogrelay::player
