// An edge's service for fog nodes: pushes their stripes and repairs their feeds.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <set>

#include "roles/edge/edge_context.h"

namespace fogrelay::edge {

class FeedService {
 public:
  // `context` must outlive *this.
  explicit FeedService(EdgeContext& context) : context_(context) {}

  void handle_update(TimePoint now, PeerIndex peer, const FeedUpdate& update);
  void handle_close(PeerIndex peer);
  void close_feeds(const std::set<std::uint64_t>& node_ids);
  void push_chunk(const ChunkHeader& header);
  // Removes the slots of nodes that have stopped their updates from the ledger's supply. Their
  // feeds continue until their channels close.
  void release_silent_supply(TimePoint now);

  [[nodiscard]] std::size_t get_feed_count() const;
  // The nodes whose first feed comes from this edge.
  struct Population {
    std::uint32_t node_count = 0;
    double size_variation = 0;  // The standard deviation of their slot counts over the mean.
    double load_variation = 0;  // The same, of the slots that players rely on.
  };
  [[nodiscard]] Population measure_population() const;

 private:
  // The edge has queued `stripe_count` stripes of each of the track's chunks from start_sequence
  // on.
  struct SentBackfill {
    TrackId track_id;
    SequenceNumber start_sequence;
    std::size_t stripe_count = 0;
    TimePoint time = infinite_past;
  };
  // Every chunk reads the first two members of every feed, so their elements are stored inline.
  struct Feed {
    boost::container::small_vector<std::uint8_t, 8> stripe_indices;
    boost::container::small_vector<TrackId, 4> track_ids;
    bool has_extensions = false;
    std::vector<Reservation> reservations;  // One for each track.
    std::uint32_t slot_count = 0;
    std::uint32_t unreported_count = 0;
    TrackId slot_track_id;
    std::uint32_t needed_count = 0;
    Reservation supply;
    std::optional<Duration> send_time;
    TimePoint update_time;
    TokenBucket repair_bucket{10, 64};       // In chunks.
    TokenBucket substitute_bucket{10, 192};  // In chunks.
    SentBackfill backfill;
    std::ptrdiff_t rotation_offset = 0;  // Among the tracks that statuses list in turn.
  };

  // The tracks of `update` that the edge carries, each once.
  [[nodiscard]] std::vector<TrackFeed> list_tracks(const FeedUpdate& update) const;
  // Returns false if the edge has no room for the feed. An increase then has no effect.
  [[nodiscard]] bool update_feed(PeerIndex peer, Feed& feed, const Bytes& stripe_indices,
                                 const std::vector<TrackFeed>& tracks,
                                 std::span<const FeedExtension> extensions);
  // The primary and secondary stripes of each chunk. The track must be among feed.track_ids.
  [[nodiscard]] static std::size_t count_reserved_stripes(const Feed& feed, TrackId track_id);
  // Queues the stripes of `chunk_id` that `feed` has reserved, except the first `skipped_count`.
  void add_chunk(PeerIndex peer, const Feed& feed, ChunkId chunk_id, std::size_t skipped_count = 0);
  void send_backfill(TimePoint now, PeerIndex peer, Feed& feed, const FeedExtension& extension);
  void send_substitutes(TimePoint now, PeerIndex peer, Feed& feed,
                        const SubstituteRequest& request);
  [[nodiscard]] FeedStatus make_status(TimePoint now, const FeedUpdate& update, Feed& feed,
                                       bool has_room) const;
  void select_listed_tracks(const FeedUpdate& update, Feed& feed, FeedStatus& status) const;
  void resend_chunks(TimePoint now, PeerIndex peer, Feed& feed,
                     const std::vector<TrackFeed>& tracks);

  EdgeContext& context_;
  boost::container::flat_map<PeerIndex, std::unique_ptr<Feed>> feeds_;
};

}  // namespace fogrelay::edge
