// What surrounds the origins: the encoder, disks, etcd, the observer and the durability audit.
#pragma once

#include <atomic>
#include <map>

#include "testing/harness/host/node_host.h"

namespace fogrelay::harness {

// What the harnesses of all origins share. It holds no pointers, so processes can map it.
struct OriginLedger {
  std::atomic<NodeIndex> active_origin = 0;
  // For each event, 1 + the origin that was active at its start, or 0 until it starts.
  std::array<std::atomic<NodeIndex>, 1000> event_targets{};
};

// One origin's disk and etcd client, modelled or real.
class OriginBackend {
 public:
  virtual ~OriginBackend() = default;
  // The results are valid until crash_machine.
  [[nodiscard]] virtual Storage& open_storage() = 0;
  [[nodiscard]] virtual Election& open_election() = 0;
  // The origin has been destroyed.
  virtual void crash_machine(scenario::DiskState disk) = 0;
  virtual void set_etcd_reachable(bool is_reachable) = 0;
};

class OriginHarness final : private origin::OriginObserver {
 public:
  using Backends = std::map<NodeIndex, std::unique_ptr<OriginBackend>>;

  // `backends` has an entry for each origin of the shard. The references must outlive *this.
  OriginHarness(const RunPlan& plan, checker::Recorder& recorder, OriginLedger& ledger,
                Backends backends);

  [[nodiscard]] std::unique_ptr<Node> start_origin(origin::OriginConfig config, Network& network,
                                                   TimePoint now);
  // Returns the origin that an action's rank stands for.
  [[nodiscard]] NodeIndex resolve_target(const Action& action);
  void apply_fault(const Action& action, const FaultState& faults);
  // Call for each origin at each tick of FrameSchedule. It feeds the tick's frames, and records
  // what the origin has published. Input for an origin that is down or paused is lost.
  void handle_frame(std::size_t tick, NodeHost& host);

 private:
  struct Publication {
    TrackId track_id;
    SequenceNumber sequence;
    checker::RunTime time;
  };
  void handle_sealed_chunk(TimePoint now, const origin::SealedChunk& chunk) override;
  void handle_published_chunk(TimePoint now, TrackId track_id, SequenceNumber sequence) override;
  void handle_committed_spans(TimePoint now, const RecordChain& spans) override;
  void feed_frame(origin::Origin& origin, const NodeHost& host, TimePoint now,
                  std::size_t frame_index);
  void record_inherited_chunks(const origin::Origin& origin);
  void audit_log(checker::RunTime audit_time, const origin::Origin& origin);
  [[nodiscard]] std::optional<ByteView> read_payload(const origin::Origin& origin, TrackId track_id,
                                                     SequenceNumber sequence);

  const RunPlan& plan_;
  checker::Recorder& recorder_;
  OriginLedger& ledger_;
  Backends backends_;
  std::vector<std::size_t> audit_frame_indices_;
  std::map<std::pair<NodeIndex, TrackId>, std::size_t> next_frame_indices_;
  std::map<TrackId, std::map<SequenceNumber, Bytes>> sealed_payloads_;
  std::vector<Publication> inherited_publications_;  // Sealed by an origin of another shard.
  std::set<std::pair<TrackId, RecordId>> committed_span_ids_;
  checker::RunTime frame_time_{};
  Bytes buffer_;
};

}  // namespace fogrelay::harness
