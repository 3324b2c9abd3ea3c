// Keeps a fog node's stripes flowing from the best edge that works.
#pragma once

#include <vector>

#include "policy/site_selector.h"
#include "roles/fog/feed_tracks.h"
#include "transport/delivery_meter.h"
#include "wire/stripe_packet.h"

namespace fogrelay::fog {

// The highest-ranked working edge feeds the node, and the next one stands by with an open channel.
// Whenever the first is not delivering, both feed it. That one rule covers a crash, a freeze, a
// drain and the return of a preferred edge, and needs no scheduler.
class FeedClient {
 public:
  // The references must outlive *this.
  FeedClient(SiteSelector& sites, FeedTracks& tracks, const ClientIdentity& identity,
             Network& network);

  // A feed from an edge that is not among `sites` ends, and resumes from another.
  void set_sites(TimePoint now, std::vector<Site> sites);

  struct Result {
    std::optional<Stripe> stripe;
    std::optional<DelaySample> uplink_sample;
  };
  // Returns nullopt if the datagram is from none of the edges.
  [[nodiscard]] std::optional<Result> handle_datagram(TimePoint now, const Address& source,
                                                      ByteView datagram);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }
  void close_channels() { edges_.close_channels(); }

  void set_slot_counts(std::uint32_t slot_count, std::uint32_t needed_count,
                       std::uint32_t unreported_count) {
    slot_count_ = slot_count;
    update_.slot_track_id = tracks_.get_slot_track_id();
    update_.needed_count = needed_count;
    update_.unreported_count = unreported_count;
  }
  // Also requests the tracks that FeedTracks selects.
  void set_stripe_indices(TimePoint now, const Bytes& stripe_indices);
  // Sends the extensions of FeedTracks soon. One update covers the subscribers of several ms.
  void request_extensions(TimePoint now);
  // Sends the substitute requests of FeedTracks soon.
  void request_substitutes(TimePoint now);
  // Measures the uplink's queue again soon.
  void request_probe(TimePoint now);
  void send_probe(TimePoint now) { send_update(now, edges_.get_current(), true); }

  // False also if edges answer and the stream advances, but no stripe arrives.
  [[nodiscard]] bool has_feed(TimePoint now) const;
  [[nodiscard]] bool lacks_stripes() const;
  [[nodiscard]] bool are_edges_silent(TimePoint now) const { return edges_.are_all_silent(now); }
  [[nodiscard]] double get_drain_share() const { return drain_share_; }
  [[nodiscard]] const ChannelClient& get_channel() const { return edges_.get_current(); }

 private:
  struct EdgeState : SiteConnection {
    std::map<TrackId, StripeReceiver> receivers;
    DelayBaseline baseline;
    DelayBaseline downlink_baseline;
    bool is_feeding = false;
    bool is_confirmed = false;  // The edge has answered since the feed last changed.
    TimePoint change_time;
    TimePoint data_time = infinite_past;
    // After refusing a feed, an edge is selected before this time only in a stall. A full edge
    // accepts a standby's update, so its status does not show that it has room.
    TimePoint refusal_end_time = infinite_past;

    [[nodiscard]] StripeReceiver& get_receiver(TrackId id) {
      return receivers.try_emplace(id, id).first->second;
    }
    // A draining edge still serves its feeds, and a full one serves none that it has refused.
    [[nodiscard]] bool can_repair(TimePoint now) const {
      return is_feeding && (!is_unavailable(now) || data_time >= change_time);
    }
    // An edge whose stripes arrive may be silent only because the node's uplink is congested.
    [[nodiscard]] bool is_usable(TimePoint now, Duration stall_timeout,
                                 bool can_wait = false) const {
      return !is_unavailable(now) && !(can_wait && now < refusal_end_time) &&
             (!is_silent(now) || now - data_time <= stall_timeout);
    }
  };
  [[nodiscard]] std::optional<Stripe> receive_stripe(TimePoint now, EdgeState& edge,
                                                     const StripePacket& packet);
  void handle_stripe(TimePoint now, EdgeState& edge, FeedTrack& track, const StripeHeader& header);
  [[nodiscard]] std::optional<Duration> handle_status(TimePoint now, EdgeState& edge,
                                                      const FeedStatus& status);
  [[nodiscard]] TimePoint get_update_time(TimePoint now, const EdgeState& edge) const;
  // When `edge` is to be asked for lost stripes.
  [[nodiscard]] TimePoint get_repair_time(TimePoint now, const EdgeState& edge) const;
  [[nodiscard]] TrackFeed take_request(TimePoint now, const EdgeState& edge,
                                       FeedTrack& track) const;
  void send_update(TimePoint now, EdgeState& edge, bool is_primary);
  [[nodiscard]] Duration get_stall_timeout() const {
    return get_stall_timeout(tracks_.get_primary());
  }
  [[nodiscard]] static Duration get_stall_timeout(const FeedTrack& track) {
    return 2 * track.chunk_interval + 30ms;
  }

  SiteSelector& sites_;
  FeedTracks& tracks_;
  ServerSet<EdgeState> edges_;
  FeedUpdate update_;  // Reused, so that sending allocates nothing.
  Bytes stripe_indices_;
  std::uint32_t slot_count_ = 0;
  TimePoint next_timeout_ = infinite_past;
  std::uint32_t unfed_status_count_ = 0;  // Statuses with a new chunk since the last stripe.
  double drain_share_ = 0;
  std::size_t rotation_count_ = 0;  // The tracks take turns if their index requests do not fit.
};

}  // namespace fogrelay::fog
