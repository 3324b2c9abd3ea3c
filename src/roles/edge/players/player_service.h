// An edge's service for players: admission in order of arrival, leases and direct stripes.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "roles/edge/players/direct_allocator.h"
#include "roles/edge/players/join_queue.h"
#include "roles/edge/players/playback_statistics.h"
#include "roles/edge/players/player_sessions.h"
#include "roles/edge/players/stream_limiter.h"
#include "roles/edge/renditions/rendition_planner.h"
#include "roles/edge/stream/match_tracker.h"
#include "wire/catalog.h"

namespace fogrelay::edge {

class PlayerService {
 public:
  // The references must outlive *this.
  PlayerService(EdgeContext& context, const CatalogStore& catalog, const StreamIndex& index)
      : context_(context),
        catalog_(catalog),
        matches_(*context.config.matches, index),
        sessions_(context),
        allocator_(context, sessions_) {}

  void handle_message(TimePoint now, PeerIndex peer, const ControlMessage& message);
  void prefetch_session(PeerIndex peer) const { sessions_.prefetch_session(peer); }
  void handle_close(PeerIndex peer);
  // As PathProbeResponder::PaddingAllowance. Only admitted players have one.
  [[nodiscard]] bool try_use_padding_allowance(TimePoint now, const Address& source);
  void push_chunk(TimePoint now, const ChunkHeader& header);
  // Admits waiting players, and queues the paced stripes that are due.
  void run_tick(TimePoint now);
  // Call a few times per second.
  void run_maintenance(TimePoint now);
  // Call after each change of the stream index.
  void follow_matches(TimePoint now);

  [[nodiscard]] std::size_t get_skipping_count() const { return playback_.get_skipping_count(); }
  [[nodiscard]] std::size_t get_slow_line_count() const { return playback_.get_slow_line_count(); }
  [[nodiscard]] bool has_direct_stripes() const { return !sessions_.list_direct_peers().empty(); }
  [[nodiscard]] RenditionPlanner& get_renditions() { return renditions_; }
  [[nodiscard]] StreamLimiter& get_limiter() { return limiter_; }
  [[nodiscard]] JoinQueue& get_queue() { return queue_; }
  [[nodiscard]] const JoinQueue& get_queue() const { return queue_; }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct PacedStripes {
    PeerIndex peer = 0;
    ChunkId chunk_id;
    StripeMask mask = 0;
  };

  void push_stripes(TimePoint now, PacedStripes stripes);
  void handle_update(TimePoint now, PeerIndex peer, const PlayerUpdate& message);
  // The track of `update`, or in a first join any track of its stream. Returns nullptr, and tells
  // the player, if the edge does not carry it or the viewer may not watch it.
  [[nodiscard]] const EdgeTrack* resolve_track(TimePoint now, PeerIndex peer,
                                               const PlayerUpdate& update);
  // While the edge has no catalog, gives a waiting player access to the match that it requests.
  // Returns false if that does not apply.
  bool authorize_without_catalog(TimePoint now, PeerIndex peer, const PlayerUpdate& update);
  // True if the catalog lists neither `track_id` nor the last stream of that track.
  [[nodiscard]] bool is_stream_removed(TrackId track_id) const;
  // True if another stream has replaced that of the session of `update`, on its track or as the
  // default. A player that names a removed stream waits for its return.
  [[nodiscard]] bool is_stream_replaced(const PlayerUpdate& update) const;
  // The current match of the stream that `update` concerns.
  [[nodiscard]] MatchId get_match(const PlayerUpdate& update) const;
  // The stripes of a new match would hide the end of its own from a player that has missed it.
  void release_stripes_of_earlier_match(TimePoint now, const EdgeTrack& track);
  // A removed track has no record of the end of its match, so its players get that of another.
  [[nodiscard]] std::vector<IndexRequest> complete_index_requests(const PlayerUpdate& update,
                                                                  const EdgeStatus& status) const;
  // Tells a player the chunks of its match that it can no longer play.
  void add_match_end(const PlayerUpdate& update, EdgeStatus& status) const;
  // The stream that `update` names, if its track has left the catalog. Otherwise nullptr.
  [[nodiscard]] const CatalogStream* find_successor_stream(const PlayerUpdate& update) const;
  // Answers an update for which `access` is not granted. Returns the error to send, or nullopt if
  // it has closed the channel.
  [[nodiscard]] std::optional<StreamError> refuse_update(TimePoint now, PeerIndex peer,
                                                         const PlayerUpdate& update,
                                                         std::uint64_t stream_id,
                                                         MatchAccess access);
  [[nodiscard]] bool has_access(TimePoint now, PeerIndex peer);  // To the session's track.
  [[nodiscard]] bool has_match_ended(const PlayerUpdate& update) const;
  void update_supply(TimePoint now, PeerIndex peer, const PlayerUpdate& update);
  // Call for each update that the edge answers, because the player takes any answer as the
  // acceptance of its counts. `track` may be null.
  void report_sample(TimePoint now, PeerIndex peer, const PlayerUpdate& update,
                     const EdgeStatus& status, const EdgeTrack* track, bool is_refused = false);
  // True if a viewer that is not of a rehearsal waits for capacity.
  [[nodiscard]] bool is_real_viewer_waiting();
  void admit_player(TimePoint now, PeerIndex peer);
  [[nodiscard]] event::Join make_join_event(TimePoint now) const;
  // Releases the direct stripes of viewers that have lost their access.
  void check_access_slice(TimePoint now);
  void choose_start(TimePoint now, PeerIndex peer, SequenceNumber admission_sequence);
  // Returns false, with no effect, if spare capacity cannot send the chunks from `start` in time.
  [[nodiscard]] bool reserve_catch_up(TimePoint now, const EdgeTrack& track, SequenceNumber start);
  // Returns the rest of the catalog, for the status.
  [[nodiscard]] Bytes send_catalog_pages(PeerIndex peer, SequenceNumber peer_version);
  void announce_status(TimePoint now, PeerIndex peer);

  EdgeContext& context_;
  const CatalogStore& catalog_;
  MatchTracker matches_;
  PlayerSessions sessions_;
  DirectAllocator allocator_;
  StreamLimiter limiter_{context_, sessions_};
  TrackSwitcher switcher_{context_, sessions_};
  JoinClasses join_classes_{context_.ledger};
  RenditionPlanner renditions_{context_, sessions_, switcher_, join_classes_};
  JoinQueue queue_{context_, sessions_, join_classes_, renditions_};
  std::deque<std::pair<TimePoint, PacedStripes>> paced_stripes_;  // With their due times.
  // They wait for the track's next random access point.
  std::map<TrackId, std::set<PeerIndex>> seeking_peers_;
  std::set<PeerIndex> real_queued_peers_;      // Not of a rehearsal. Some have left the queue.
  std::set<PeerIndex> announced_peers_;        // They may not have received their admission.
  std::map<TrackId, MatchId> served_matches_;  // To which the direct stripes of each track belong.
  TimePoint catch_up_end_time_;
  PeerIndex access_slice_index_ = 0;
  std::uint64_t admitted_count_ = 0;
  PlaybackStatistics playback_;
};

}  // namespace fogrelay::edge
