// The state that the node recorders of one shard share.
#pragma once

#include <map>
#include <variant>

#include "testing/checker/record.h"
#include "testing/checker/recorder.h"
#include "testing/checker/trace.h"
#include "testing/checker/track_map.h"
#include "wire/codec.h"

namespace fogrelay::checker {

// A fog node may be named for this long after its failure.
inline constexpr Duration dead_assignment_grace = 5s;

class Shard {
 public:
  // What a recorder reads of another node for each packet.
  struct Peer {
    Role role{};
    std::uint8_t isp_index = 0;
    std::uint16_t site_index = 0;
  };
  struct Site {
    NodeIndex edge = 0;
    Duration origin_delay{};  // One way, from the nearest origin to the edge.
  };

  Shard(const RunDescription& run_description, const std::filesystem::path& trace_file);

  // Returns nullopt if `payload` is no part of the track's test stream. Compares every byte.
  [[nodiscard]] std::optional<ChunkContentId> identify_content(TrackId track,
                                                               SequenceNumber sequence,
                                                               ByteView payload);
  void add_observation(const ChunkObservation& observation);
  // Returns nullptr if `time` is outside the run.
  [[nodiscard]] SecondRecord* find_second(RunTime time);
  [[nodiscard]] const Site& get_site(NodeIndex node);
  // Records a dead_assignment violation if `fog` failed more than the grace period ago.
  void check_fog_liveness(RunTime now, NodeIndex node, NodeIndex fog, std::string_view rule);
  // `server` feeds or assigns `fog`.
  void record_fog_node_use(RunTime now, NodeIndex server, NodeIndex fog);
  // `node` has received `signed_records` of the stream index.
  void record_span_receipts(RunTime now, NodeIndex node, const std::vector<Bytes>& signed_records);

  const RunDescription& description;
  std::vector<Peer> peers;  // By node. Unlike description.nodes, it stays in the cache.
  Record record;
  TraceWriter trace;
  Recorder::Progress progress;

 private:
  struct VerifiedChunk {
    std::uint64_t offset = 0;
    Bytes payload;
  };
  // Recent chunks that were compared with the stream; a copy of one needs only a memcmp.
  TrackMap<std::map<SequenceNumber, VerifiedChunk>> verified_chunks_;
  TrackMap<std::multimap<SequenceNumber, std::size_t>> observation_indices_;
  std::vector<Site> sites_;  // By index; filled at the first use.
};

// Decodes a control message only if its type is one of Messages, which saves most of the work.
template <typename... Messages>
[[nodiscard]] std::optional<ControlMessage> decode_selected_message(ByteView plaintext) {
  if (plaintext.empty()) return std::nullopt;
  // The first byte of a protobuf key holds the low 4 bits of the field number.
  const std::uint32_t low_bits = (plaintext[0] >> 3) % 16;
  const std::array selected_bits{codec::get_field_number<ControlMessage, Messages>() % 16 ...};
  if (std::ranges::count(selected_bits, low_bits) == 0) return std::nullopt;
  return decode_control_message(plaintext);
}

}  // namespace fogrelay::checker
