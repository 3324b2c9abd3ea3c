// The origin role: cuts the input into signed chunks, stores them, and publishes them to edges.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/election.h"
#include "base/node.h"
#include "base/storage.h"
#include "base/stream/input_data.h"
#include "policy/capacity.h"
#include "wire/cluster.h"
#include "wire/coding/chunk.h"
#include "wire/record_chain.h"

namespace fogrelay::origin {

enum class OriginLogLevel : std::uint8_t { info, warning, error };

// Of all tracks together. Input beyond this rate is discarded, which bounds the log's memory.
inline constexpr Bitrate max_input_rate = Bitrate::from_mbps(200);

// One rendition of one stream.
struct TrackConfig {
  TrackId id;  // Unique.
  StreamContract contract;
  std::string stream_name = "main";  // Satisfies is_valid_track_name.
  std::string rendition_name;        // For logs and metrics. Empty: get_default_rendition_name.
};

struct OriginConfig : ServerConfig {
  std::vector<Address> origins;  // One or three, this origin included.
  std::size_t origin_index = 0;
  std::vector<TrackConfig> tracks;    // The first one's stream is the default stream.
  std::size_t payload_alignment = 1;  // 188 for MPEG-TS: chunks end on packet boundaries.
  // Receives role changes, alarms and storage errors. May be empty.
  std::function<void(OriginLogLevel level, std::string_view message)> write_log;
  // Each input of these streams' tracks is one object record, and payload_alignment does not apply.
  std::set<std::string> cmaf_stream_names;
  std::optional<std::uint64_t> packager_token;  // Unset: every client is treated as a site.

  [[nodiscard]] TrackFormat get_format(const TrackConfig& track) const {
    return cmaf_stream_names.contains(track.stream_name) ? TrackFormat::cmaf
                                                         : TrackFormat::transport_stream;
  }
};

// The views are valid only during the call.
struct SealedChunk {
  ChunkHeader header;
  ByteView sealed_bytes;
  ByteView payload;                // Unpacked, without the preamble. Contiguous in the input.
  std::uint64_t input_offset = 0;  // Of the first payload byte; see InputData::offset.
};

// Lets a harness record the stream. Share one observer among all origins and their restarts.
// Implementations must not re-enter the origin.
class OriginObserver {
 public:
  virtual ~OriginObserver() = default;
  // Called once for each sequence number of a track, before the chunk is stored. A chunk that is
  // sealed but never published is due to nobody.
  virtual void handle_sealed_chunk(TimePoint now, const SealedChunk& chunk) = 0;
  // Called once the chunk is durable, before any edge receives it. After a failover, the new
  // leader publishes its predecessor's last chunks, so a chunk can be reported twice, by an origin
  // that did not seal it, and after its deadline.
  virtual void handle_published_chunk(TimePoint now, TrackId track_id, SequenceNumber sequence) = 0;
  // Called when the leader has committed the newest record of `spans`, and with it the inherited
  // ones.
  virtual void handle_committed_spans(TimePoint /*now*/, const RecordChain& /*spans*/) {}
};

// is_ready(): the origin has caught up with the other origins, reaches one of them, and can store.
// Every origin of a cluster receives the input. A driver only makes the calls of Node and
// handle_input: the origin polls its storage and election itself.
class Origin : public Node {
 public:
  // This function and set_contract throw std::invalid_argument for a track that is not configured.
  virtual void handle_input(TimePoint now, TrackId track_id, InputData input) = 0;
  // After shut_down, a driver passes its remaining input to handle_input, and then polls this
  // function. It returns true once the input that no viewer has received is durable as late input.
  [[nodiscard]] virtual bool poll_final_write(TimePoint now) = 0;
  virtual void set_contract(TrackId track_id, const StreamContract& contract) = 0;
  // As OriginClient::replace_origins. `origins` omits this one.
  virtual void replace_origins(const std::vector<Address>& origins) = 0;
  // True while this origin leads and reaches a quorum. A lone origin becomes active within 1.5 s of
  // its start.
  [[nodiscard]] virtual bool is_active() const = 0;
  // For each configured stream, the serial that is committed on all of its tracks.
  [[nodiscard]] virtual MatchTable get_committed_matches() const = 0;
  // Tells the other origins which programs of a multiplex the ingest has chosen for the track.
  virtual void set_input_programs(TrackId track_id, const std::vector<std::uint16_t>& numbers) = 0;
  // The choice of the leader, if that is another origin and has one. Otherwise, unless this origin
  // has a choice of its own, that of any other origin. A lone origin that started with an empty
  // disk gets the choice that an edge remembers.
  [[nodiscard]] virtual std::vector<std::uint16_t> get_peer_programs(TrackId track_id) const = 0;
  // Offers the other origins an opaque record of the codec headers that the track's keyframes lack,
  // and of its encoder.
  virtual void set_codec_headers(TrackId track_id, Bytes record) = 0;
  [[nodiscard]] virtual std::vector<Bytes> list_peer_codec_headers(TrackId track_id) const = 0;
  // The sealed chunk, if it is durable in this origin's log. Valid until the next non-const call.
  [[nodiscard]] virtual std::optional<ByteView> find_stored_chunk(
      TrackId track_id, SequenceNumber sequence) const = 0;
  // The stored chunks of the chain that a log reader follows, newest first, including those that
  // are about to be published. Nullopt if a reader would be refused.
  [[nodiscard]] virtual std::optional<std::vector<SequenceNumber>> list_stream_chunks(
      TrackId track_id) const = 0;
  // `track_id` must be configured. collect_metrics covers all tracks together.
  virtual void collect_track_metrics(TrackId track_id, MetricSink& sink) const = 0;
};

// The objects must outlive the origin.
struct OriginServices {
  Network& network;
  Storage& storage;                    // create_file_storage or VirtualDisk.
  Election* election = nullptr;        // create_etcd_election or SimulatedElection; three origins.
  OriginObserver* observer = nullptr;  // Optional.
};

// These two throw std::invalid_argument, naming the invalid value.
void validate_contract(const StreamContract& contract);
void validate_config(const OriginConfig& config);
// Such as "4000k".
[[nodiscard]] std::string get_default_rendition_name(const StreamContract& contract);

// Recovers the log from services.storage. Throws std::invalid_argument if `config` is invalid,
// and std::runtime_error if the log is unreadable or has an unknown version.
[[nodiscard]] std::unique_ptr<Origin> create_origin(OriginConfig config, OriginServices services,
                                                    TimePoint now);

}  // namespace fogrelay::origin
