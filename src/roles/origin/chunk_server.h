// The server side of the origin protocol: answers polls and fetches, and pushes chunks.
#pragma once

#include "roles/origin/chunk_log.h"
#include "roles/origin/edge_balances.h"
#include "transport/channel.h"
#include "transport/epoch_clocks.h"
#include "wire/catalog.h"
#include "wire/origin_credentials.h"

namespace fogrelay::origin {

class ChunkServerOwner {
 public:
  virtual ~ChunkServerOwner() = default;
  // `poll` has only the claims that the edge has proved.
  virtual void handle_edge_poll(TimePoint now, const OriginPoll& poll) = 0;
  virtual void handle_edge_records(TimePoint now, const IndexUpdate& update) = 0;
  // Without the fields that depend on the client: the echo, the stored ranges and the track ids.
  [[nodiscard]] virtual OriginStatus get_status(TimePoint now, TrackId track_id) const = 0;
  // Like get_status, but is_current and chain_end tell whether and up to where the log is complete.
  [[nodiscard]] virtual OriginStatus get_reader_status(TimePoint now, TrackId track_id) const = 0;
};

enum class Audience : std::uint8_t { edges, relayed_edges, origins };

class ChunkServer final : private ChannelListener {
 public:
  // The references must outlive *this.
  ChunkServer(const OriginConfig& config, Network& network, Random& random, const ChunkLog& log,
              const CatalogStore& catalog, const EpochClocks& clocks, ChunkServerOwner& owner);

  [[nodiscard]] ChannelServer& get_channels() { return channels_; }
  // `chunks` belong to one track. One client's chunks are sent in a row, so that they share GSO
  // buffers.
  void push_chunks(TimePoint now, Audience audience, const std::vector<const LoggedChunk*>& chunks);
  // Sends the committed records that `request` asks for to the edges and the other origins.
  void push_records(TimePoint now, const IndexRequest& request);
  void push_pending_records(TimePoint now, TrackId track_id);
  // Without `track_id`, for each track that a client follows.
  void announce_status(TimePoint now, Audience audience,
                       std::optional<TrackId> track_id = std::nullopt);
  void collect_metrics(TimePoint now, MetricSink& sink) const;

 private:
  struct Subscription {
    OriginPoll poll;
    TimePoint poll_time = infinite_past;
    std::uint32_t granted_key_id = 0;  // These two are of the last pushed ContentKeyGrant.
    TimePoint grant_time = infinite_past;
    TrackId track_cursor{UINT16_MAX};  // For ChunkLog::list_track_ids.
    [[nodiscard]] bool is_in_audience(TimePoint now, Audience audience) const;
  };
  struct Commitment {
    Bitrate rate;
    TimePoint report_time;
  };
  using Client = std::map<TrackId, Subscription>;

  void handle_open(TimePoint now, PeerIndex peer) override;
  void handle_message(TimePoint now, PeerIndex peer, ByteView message) override;
  void handle_close(TimePoint now, PeerIndex peer) override;
  void handle_fetch(TimePoint now, PeerIndex peer, const ChunkFetch& fetch);
  [[nodiscard]] bool may_fetch_chunk(TimePoint now, PeerIndex peer,
                                     const ChunkHeader& header) const;
  void send_content_keys(PeerIndex peer, const ChunkHeader& header);
  void send_catalog(PeerIndex peer, const OriginPoll& poll);
  void send_records(PeerIndex peer, const IndexRequest& request);
  void send_pending_records(PeerIndex peer, const OriginPoll& poll);
  void send_status(TimePoint now, PeerIndex peer, const OriginPoll& poll, bool is_reply);
  void send_stripes(Network& network, PeerIndex peer, const LoggedChunk& chunk, StripeMask mask,
                    bool is_repair) const;
  void send_proof(Network& network, PeerIndex peer, const ChunkHeader& header,
                  const ProofStripe& proof) const;

  const OriginConfig& config_;
  Network& network_;
  const ChunkLog& log_;
  const CatalogStore& catalog_;
  const EpochClocks& clocks_;
  ChunkServerOwner& owner_;
  ChannelServer channels_;
  std::vector<Client> clients_;                // Indexed by PeerIndex.
  std::map<Address, Commitment> commitments_;  // By edge. They outlive its channel and process.
  EdgeBalances balances_;
  std::uint64_t fetch_count_ = 0;
};

}  // namespace fogrelay::origin
