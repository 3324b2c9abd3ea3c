// Records what crosses the system's boundary. Use one Recorder per thread or process: it has no
// locks, and the report does not depend on how nodes are divided among recorders.
//
//   Recorder recorder(description, trace_file);
//   NodeRecorder& node = recorder.add_node(index);  // For each node of this shard.
//   node.record_send(...);                          // And so on, during the run.
//   Bytes record = recorder.finish_record();        // Pass it to ReportBuilder (report.h).
//
// Record until description.duration, with the players still running: the checker itself leaves
// out the chunks that were not yet due at the end.
#pragma once

#include <filesystem>
#include <memory>

#include "base/node.h"
#include "base/stream/player_output.h"
#include "testing/checker/access_record.h"
#include "wire/messages.h"

namespace fogrelay::checker {

// One node's events. It lasts across the node's restarts. `now` must not decrease.
class NodeRecorder {
 public:
  virtual ~NodeRecorder() = default;

  // Every datagram that the role sends, before shaping and loss. Leave out what a fog_drop fault
  // drops. `header` is any non-empty prefix of the datagram; `wire_size` includes IP and UDP.
  // `destination` is not set for an address that belongs to no node.
  virtual void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                           std::size_t wire_size) = 0;
  // A datagram that the role sent and a fog_drop fault dropped.
  virtual void record_suppressed_send(NodeIndex /*destination*/, ByteView /*header*/) {}
  // Network::trace_message, for every role.
  virtual void record_message(RunTime /*now*/, Direction /*direction*/, const Address& /*peer*/,
                              ByteView /*plaintext*/) {}
  // A datagram is handed to the role.
  virtual void record_receive(RunTime /*now*/, NodeIndex /*source*/, ByteView /*datagram*/) {}

  // The remaining calls are for players only.

  // The player process starts. Without a record_leave before it, a running one starts a new
  // session.
  virtual void record_join(RunTime /*now*/) {}
  // Network::trace_stripe_key.
  virtual void record_stripe_key(const Address& /*peer*/, const Key128& /*key*/) {}
  // The player gets a token of Account::index. Call it also before record_join, unless that is 0.
  virtual void record_account(std::uint32_t /*account_index*/) {}
  // The viewer leaves, or the player is killed or loses power. Call it before Node::shut_down.
  virtual void record_leave(RunTime /*now*/) {}
  // Call before record_leave if the player does not tell its servers that it leaves.
  virtual void record_silent_exit(RunTime /*now*/) {}
  // PlayerOutput.
  virtual void record_play(RunTime /*now*/, const PlayedChunk& /*chunk*/) {}
  virtual void record_skip(RunTime /*now*/, SequenceNumber /*sequence*/, SkipReason /*reason*/) {}
  virtual void record_late_skip(RunTime /*now*/, TrackId /*track*/, SequenceNumber /*sequence*/,
                                SkipReason /*reason*/) {}
  virtual void record_rendition(RunTime /*now*/, TrackId /*track*/) {}
  virtual void record_notice(RunTime /*now*/, PlayerNotice /*notice*/) {}
};

class Recorder {
 public:
  // `description` must outlive *this. If `trace_file` is not empty, every event is also written
  // to it; name it <trace directory>/shard-<index>.csv. Throws if it cannot be created.
  explicit Recorder(const RunDescription& description,
                    const std::filesystem::path& trace_file = {});
  ~Recorder();

  // Once per node, in exactly one shard. The result is valid until finish_record.
  [[nodiscard]] NodeRecorder& add_node(NodeIndex node);

  // The harness dropped a datagram, of which `header` is a prefix. For a TCP segment,
  // `recovery_time` is when its retransmission arrives.
  void record_loss(RunTime now, NodeIndex source, NodeIndex destination, ByteView header,
                   RunTime recovery_time = never);

  // A chunk that an origin published, as seen by an observer outside the faults (for example one
  // that follows the origins as an edge does and opens the chunks). Duplicates are harmless.
  // `payload` is the encoder's bytes.
  void record_published_chunk(RunTime now, SequenceNumber sequence, ByteView payload,
                              TrackId track = {});

  // An origin's fault, reported at its start. `loses_disk`: disk = "empty" or "stale".
  void record_origin_outage(NodeIndex origin, const Outage& outage, bool loses_disk);
  // The input of `track` does not reach `origin` from `start` until `end`.
  void record_input_outage(NodeIndex origin, TrackId track, RunTime start, RunTime end);
  // A durability audit: the harness asks the origins for all chunks of the last 60 s. Call
  // record_audit at its start and record_fetched_chunk, with the same `audit_time`, for each chunk
  // returned. Audit after each origin crash, once an origin serves again, and at the end.
  void record_audit(RunTime audit_time);
  void record_fetched_chunk(RunTime audit_time, SequenceNumber sequence, ByteView payload,
                            TrackId track = {});

  void record_control_receipt(const ControlReceipt& receipt);
  void record_disk_loss(const DiskLoss& loss);
  void record_key_use(const KeyUse& use);
  // Duplicates are harmless.
  void record_committed_span(const CommittedSpan& span);

  // How late the harness handled a timer or a shaped packet; `count` samples have this value.
  // The run is invalid if the p99 over all shards exceeds 10 ms / bitrate_scale.
  void record_lateness(Duration lateness, std::uint64_t count = 1);
  // Makes the run invalid for another reason.
  void record_invalid_reason(std::string reason);

  // Ends the recording at description.duration, and returns the serialized record.
  [[nodiscard]] Bytes finish_record();

  // Totals of this shard so far, for a progress line.
  struct Progress {
    std::uint64_t waiting_count = 0;   // Present and not admitted.
    std::uint64_t admitted_count = 0;  // Present and admitted.
    std::uint64_t played_count = 0;
    std::uint64_t skipped_count = 0;
  };
  [[nodiscard]] Progress get_progress() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fogrelay::checker
