// The client side of the origin protocol, shared by edges, replicas and `fogrelay fetch`: tracks
// each origin's status, the clocks and the catalog, assembles and verifies chunks, and repairs lost
// stripes from whichever origin has them.
#pragma once

#include <map>
#include <vector>

#include "transport/channel.h"
#include "transport/content_key_cache.h"
#include "transport/epoch_clocks.h"
#include "wire/catalog.h"
#include "wire/origin_credentials.h"
#include "wire/origin_messages.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {

// An origin that has answered no poll sent within this time is not responsive.
inline constexpr Duration origin_response_timeout = 500ms;

// An edge fetches missing chunks up to this age, which just exceeds the playout deadline.
[[nodiscard]] inline Duration get_edge_history_duration(const Settings& settings) {
  return std::max<Duration>(3s, settings.playout_deadline + 1s);
}
// It also fetches this many predecessors of such a chunk or of the newest one, whatever their age.
inline constexpr std::uint32_t gap_window_size = 16;

struct ChunkId {
  TrackId track_id;
  SequenceNumber sequence;
  auto operator<=>(const ChunkId&) const = default;
};

// Implementations may call OriginClient::request_chunk and send_poll from these calls.
class OriginClientListener {
 public:
  virtual ~OriginClientListener() = default;
  // `status` is the newest of its track.
  virtual void handle_status(TimePoint now, std::size_t link_index, const OriginStatus& status) = 0;
  [[nodiscard]] virtual bool needs_chunk(ChunkId chunk_id) const = 0;
  virtual void handle_chunk(TimePoint now, const ChunkHeader& header, Bytes sealed_chunk) = 0;
  // The records of these two are not verified.
  virtual void handle_index_update(TimePoint /*now*/, const IndexUpdate& /*update*/) {}
  virtual void handle_pending_records(TimePoint /*now*/, const PendingRecords& /*records*/) {}
};

// What a client knows about one origin.
struct OriginLink {
  struct Track {
    StripeReceiver receiver;
    std::optional<OriginStatus> status;  // The newest one since the origin's start.
  };
  ChannelClient channel;
  std::map<TrackId, Track> tracks;  // Those that have been polled.
  OriginStatus status;              // The newest one of any track.
  std::uint32_t status_generation = 0;
  TimePoint answered_time = infinite_past;  // When the newest answered poll was sent.
  std::optional<Duration> round_trip_time;
  Duration min_round_trip_time = 1s;

  [[nodiscard]] const OriginStatus* find_track_status(TrackId track_id) const {
    const auto entry = tracks.find(track_id);
    return entry == tracks.end() || !entry->second.status ? nullptr : &*entry->second.status;
  }
  [[nodiscard]] bool is_responsive(TimePoint now) const {
    return now - answered_time < origin_response_timeout + round_trip_time.value_or(0us);
  }
  [[nodiscard]] bool is_serving(TimePoint now) const {
    return is_responsive(now) && status.role != OriginRole::recovering;
  }
};

struct ChunkRequest {
  ChunkId chunk_id;
  std::size_t link_index = 0;  // Asked first.
  Duration delay{};            // Lets a copy that is already in flight arrive.
  Duration lifetime{};         // The download is then dropped without notice.
};

class OriginClient {
 public:
  // The references must outlive *this. Link indices are indices into `origins`.
  OriginClient(const std::vector<Address>& origins, const ClientIdentity& identity,
               Network& network, OriginClientListener& listener);

  // Gives each link whose origin `origins` lacks a new one, as if it had restarted with an empty
  // disk. The number of origins must not change.
  void replace_origins(const std::vector<Address>& origins);
  [[nodiscard]] bool is_origin(const Address& source) const;
  // Returns true if the datagram was a stripe packet or a message for this client.
  bool handle_datagram(TimePoint now, const Address& source, ByteView datagram);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

  // Sets poll.send_time, poll.catalog_version and poll.catalog_mac.
  void send_poll(TimePoint now, std::size_t link_index, OriginPoll poll);
  void send_records(TimePoint now, std::size_t link_index, IndexUpdate update);
  // No effect if the chunk is not needed or is being downloaded.
  void request_chunk(TimePoint now, const ChunkRequest& request);
  void close_channels();

  // Downloads that started before `time`, apart from those that every responsive origin refused.
  [[nodiscard]] std::size_t count_downloads_before(TimePoint time) const;
  // False if every responsive origin has refused the chunk.
  [[nodiscard]] bool is_downloading(ChunkId chunk_id) const;
  [[nodiscard]] std::size_t get_download_count(TrackId track_id) const;
  [[nodiscard]] const std::vector<OriginLink>& get_links() const { return links_; }
  // The newest one that has arrived. Its sequence is unset if there is none.
  [[nodiscard]] PublicationProof get_publication_proof(TrackId track_id) const;
  [[nodiscard]] EpochClocks& get_clocks() { return clocks_; }
  [[nodiscard]] const EpochClocks& get_clocks() const { return clocks_; }
  [[nodiscard]] CatalogStore& get_catalog_store() { return catalog_; }
  [[nodiscard]] const CatalogStore& get_catalog_store() const { return catalog_; }
  // Unless the client is an origin, it has the key of each chunk that the listener gets.
  [[nodiscard]] const ContentKeyCache& get_content_keys() const { return content_keys_; }

 private:
  struct Download {
    Bytes sealed_chunk;
    StripeMask received_mask = 0;
    StripeReceiver receiver;  // Expands short headers of any epoch, however old.
    std::size_t link_index = 0;
    std::uint32_t attempt_count = 0;  // Requests since a stripe last arrived.
    std::uint32_t refusal_mask = 0;   // Bit n: link n has refused.
    bool is_unavailable = false;
    TimePoint start_time;
    TimePoint request_time;
    TimePoint expiry_time;
  };
  void schedule_request(Download& download, TimePoint time);
  void send_request(TimePoint now, ChunkId chunk_id, Download& download);
  [[nodiscard]] std::optional<std::size_t> find_next_link(TimePoint now,
                                                          const Download& download) const;
  void handle_status(TimePoint now, std::size_t link_index, OriginStatus status);
  void handle_refusal(TimePoint now, std::size_t link_index, Download& download);
  [[nodiscard]] std::optional<Stripe> receive_stripe(OriginLink& link, ByteView datagram);
  void handle_stripe(TimePoint now, std::size_t link_index, const Stripe& stripe);

  const ClientIdentity& identity_;
  const TrustedKeys& keys_;
  bool needs_content_keys_;
  ContentKeyCache content_keys_;
  OriginClientListener& listener_;
  std::vector<OriginLink> links_;
  EpochClocks clocks_;
  CatalogStore catalog_;
  std::uint64_t catalog_mac_ = 0;
  std::map<TrackId, PublicationProof> publication_proofs_;
  std::map<ChunkId, Download> downloads_;
  TimePoint next_timeout_ = infinite_future;
};

}  // namespace fogrelay::inline transport
