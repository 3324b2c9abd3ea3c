#include "roles/player/match_follower.h"

#include <map>
#include <utility>

#include "base/random.h"
#include "wire/credentials.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::player {
namespace {

// The whole audience ends at once, so its new handshakes are spread out.
constexpr Duration max_restart_delay = 5s;
// The lease ends with the session, and many tokens have expired by then. That denial concerns only
// the next match, so it does not replace the news of the end for this long.
constexpr Duration denial_delay = 10min;
// An edge starts no session at a chunk that is older than the playout deadline plus this margin.
constexpr Duration start_age_margin = 5s;

class MatchFollower final : public Player, PlayerOutput {
 public:
  MatchFollower(PlayerConfig config, PlayerOutput& output, TimePoint now,
                SessionFactory create_session)
      : config_(std::move(config)),
        output_(output),
        create_session_(std::move(create_session)),
        account_(hash_token_subject(config_.token)),
        session_(create_session_(config_, *this, now)) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (!restart_time_) session_->handle_datagram(now, source, datagram);
  }

  void handle_timeout(TimePoint now) override {
    try_change_account(now);
    run_session(now);
    try_change_account(now);  // The session may have ended, or been denied.
  }

  void handle_resume(TimePoint now, Duration pause_duration) override {
    if (!restart_time_) session_->handle_resume(now, pause_duration);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    if (has_new_account_ && !account_change_time_) return TimePoint{};
    return restart_time_ ? *restart_time_ : session_->get_next_timeout();
  }
  [[nodiscard]] bool can_defer_input() const override {
    return !restart_time_ && session_->can_defer_input();
  }
  void shut_down(TimePoint now) override {
    if (!restart_time_) session_->shut_down(now);
  }
  [[nodiscard]] bool is_ready() const override { return has_played_; }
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
  [[nodiscard]] SequenceNumber find_last_before(std::uint32_t epoch) const override {
    return session_->find_last_before(epoch);
  }
  [[nodiscard]] bool confirm_position(TimePoint now, TimePoint request_time) override {
    return session_->confirm_position(now, request_time);
  }

 private:
  void try_change_account(TimePoint now) {
    if (!has_new_account_) return;
    if (!account_change_time_) account_change_time_ = now;
    // Edges name the breaks and epochs of an outage only to the session that has missed them.
    if (!restart_time_ && is_position_due_ &&
        !session_->confirm_position(now, *account_change_time_))
      return;
    has_new_account_ = false;
    account_change_time_.reset();
    if (!restart_time_) end_session(now);
    if (is_position_due_ && !unlogged_chunk_)
      unlogged_chunk_ = {track_id_, played_sequences_[track_id_].get_next()};
    restart_time_ = now;
    follows_other_match_ |= has_played_;
  }

  void run_session(TimePoint now) {
    if (overlap_end_time_ && now >= *overlap_end_time_) overlap_end_time_.reset();
    if (now < restart_time_) return;
    if (std::exchange(restart_time_, std::nullopt)) start_session(now);
    session_->handle_timeout(now);
    if (denial_time_ && now >= *denial_time_) {
      denial_time_.reset();
      if (const auto detail = std::exchange(held_denial_, std::nullopt))
        report_notice(PlayerNotice::access_denied, *detail);
    }
    if (!std::exchange(is_session_obsolete_, false)) return;
    denial_time_ = now + denial_delay;
    end_session(now);
  }

  void start_session(TimePoint now) {
    // The configured sites may all have been replaced since the first session.
    if (&get_cluster() != config_.cluster.get())
      config_.cluster = std::make_shared<ClusterInfo>(get_cluster());
    session_ = create_session_(config_, *this, now);
  }

  void end_session(TimePoint now) {
    session_->shut_down(now);
    resume_sequences_ = played_sequences_;
    overlap_end_time_ = now + config_.cluster->settings.playout_deadline + start_age_margin;
    Random random{derive_key(config_.random_seed, "next session")};
    config_.random_seed = random.generate_key<Key256>();
    restart_time_ = now + scale_duration(max_restart_delay, random.generate_fraction());
  }

  // A new session may start at a keyframe that the previous one has played. After the overlap, a
  // lower epoch is that of an origin that has lost its state.
  [[nodiscard]] bool is_repeated(SequenceNumber sequence) const {
    const auto entry = resume_sequences_.find(track_id_);
    return entry != resume_sequences_.end() && sequence <= entry->second &&
           (overlap_end_time_ || sequence.get_epoch() == entry->second.get_epoch());
  }

  // Logs the chunks between the previous account's session and `sequence`, which is not repeated.
  void log_omitted_chunks(SequenceNumber sequence) {
    const auto chunk = std::exchange(unlogged_chunk_, std::nullopt);
    if (!chunk) return;
    SequenceNumber next = chunk->second;
    const auto skip_before = [&](SequenceNumber end) {
      for (; next < end; next = next.get_next()) output_.report_skip(next, SkipReason::deadline);
    };
    if (next.get_epoch() != sequence.get_epoch()) {
      output_.report_notice(PlayerNotice::gap, std::to_string(next.value));
      skip_before(find_last_before(next.get_epoch() + 1).get_next());
      next = SequenceNumber::from_parts(sequence.get_epoch(), 0);
    }
    skip_before(sequence);
  }

  void record_release(SequenceNumber sequence) {
    log_omitted_chunks(sequence);
    played_sequences_[track_id_] = std::max(played_sequences_[track_id_], sequence);
    is_position_due_ = true;
  }

  void play_chunk(const PlayedChunk& chunk) override {
    track_id_ = chunk.track_id;
    seeks_keyframe_ =
        is_repeated(chunk.sequence) || (seeks_keyframe_ && !chunk.random_access_offset);
    if (seeks_keyframe_) return;
    resume_sequences_.clear();
    record_release(chunk.sequence);
    PlayedChunk marked_chunk = chunk;
    marked_chunk.is_discontinuity |= std::exchange(follows_other_match_, false);
    has_played_ = true;
    output_.play_chunk(marked_chunk);
  }
  void report_skip(SequenceNumber sequence, SkipReason reason) override {
    if (is_repeated(sequence)) return;
    record_release(sequence);
    output_.report_skip(sequence, reason);
  }
  void report_rendition(const RenditionChange& change) override {
    if (unlogged_chunk_ && unlogged_chunk_->first != change.track_id) {
      // The new session cannot name the chunks of another track.
      output_.report_notice(PlayerNotice::gap, std::to_string(unlogged_chunk_->second.value));
      unlogged_chunk_.reset();
    }
    track_id_ = change.track_id;
    output_.report_rendition(change);
  }

  void report_notice(PlayerNotice notice, std::string_view detail) override {
    using enum PlayerNotice;
    if (has_new_account_ && notice == access_denied) return;  // It concerns the previous account.
    if (notice == ended || notice == access_denied) {
      is_position_due_ = false;
      unlogged_chunk_.reset();
    }
    if (has_ended_ && notice == access_denied && denial_time_) {
      held_denial_ = detail;
      return;
    }
    if (notice == ended || notice == waiting || notice == admitted) held_denial_.reset();
    // Servers may be stopped between matches, which interrupts nothing.
    if (has_ended_ &&
        (notice == ended || notice == servers_unreachable || notice == servers_reachable))
      return;
    has_ended_ = notice == ended;
    is_session_obsolete_ |= has_ended_;
    follows_other_match_ |= has_ended_ && has_played_;
    output_.report_notice(notice, detail);
  }

  PlayerConfig config_;
  PlayerOutput& output_;
  SessionFactory create_session_;
  std::optional<std::uint64_t> account_;  // From hash_token_subject.
  bool has_new_account_ = false;
  std::optional<TimePoint> account_change_time_;        // Set while the change waits for session_.
  TrackId track_id_;                                    // Of the latest chunks and skips.
  std::map<TrackId, SequenceNumber> played_sequences_;  // The latest played or skipped.
  std::map<TrackId, SequenceNumber> resume_sequences_;  // Their values at the end of a session.
  std::optional<TimePoint> overlap_end_time_;  // Set while edges may still have those chunks.
  // After a change of the account, the first chunk that no session has played or skipped.
  std::optional<std::pair<TrackId, SequenceNumber>> unlogged_chunk_;
  bool is_position_due_ = false;  // No denial and no end has followed the latest chunk or skip.
  bool seeks_keyframe_ = false;
  bool has_played_ = false;
  bool has_ended_ = false;  // As last reported.
  bool is_session_obsolete_ = false;
  bool follows_other_match_ = false;
  std::optional<TimePoint> denial_time_;  // Denials are held until then.
  std::optional<std::string> held_denial_;
  std::optional<TimePoint> restart_time_;  // Set while session_ is shut down.
  std::unique_ptr<Player> session_;
};

}  // namespace

std::unique_ptr<Player> follow_matches(PlayerConfig config, PlayerOutput& output, TimePoint now,
                                       SessionFactory create_session) {
  return std::make_unique<MatchFollower>(std::move(config), output, now, std::move(create_session));
}

}  // namespace fogrelay::player
