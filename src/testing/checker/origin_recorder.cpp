// Records when each chunk leaves an origin.
#include "testing/checker/packet_reader.h"
#include "testing/checker/sender_recorder.h"

namespace fogrelay::checker {
namespace {

class OriginRecorder final : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override {
    SenderRecorder::record_send(now, destination, header, wire_size);
    const std::optional<StripeHeader> stripe = read_stripe_header(header);
    if (!stripe || !destination || shard_.peers[*destination].role != Role::edge) return;
    const TrackId track = get_edge_stripe_track(*stripe);
    const SequenceNumber latest_sequence = chunks_[track].get_latest();
    const SequenceNumber sequence = chunks_[track].add_stripe(*stripe);
    if (sequence > latest_sequence && !stripe->is_repair)
      shard_.record.timing.add_arrival(now, RelayPhase::left_origin, track, sequence);
  }

 private:
  TrackMap<SequenceTracker> chunks_;
};

}  // namespace

std::unique_ptr<SenderRecorder> create_origin_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<OriginRecorder>(shard, node);
}

}  // namespace fogrelay::checker
