// Lets a sender take over in the middle of its stream, although it sent its headers only once.
#pragma once

#include "media/containers/ts/keyframe_finder.h"
#include "media/containers/ts/pes_reader.h"

namespace fogrelay::ingest {

// Reads all packets of one sender's program in order, whether they are relayed or discarded. The
// headers are repeated in the stream itself, where every later stage reads them as usual.
class HeaderRepeater {
 public:
  void read_discarded_packets(ByteView packets);
  // Other packets than this sender's have been relayed last. No effect before its first packet.
  void request_repetition() { are_tables_due_ = are_parameter_sets_due_ = true; }
  // Returns `packets`. After request_repetition, the PAT and the PMT precede them, and the video
  // resumes at its next PES packet, after the parameter sets.
  [[nodiscard]] Bytes insert_headers(ByteView packets);
  // In Annex B format. Empty unless they are complete.
  [[nodiscard]] Bytes get_parameter_sets() const {
    const containers::ParameterSetStore& store = keyframe_finder_.get_parameter_sets();
    return store.is_complete() ? store.to_annex_b() : Bytes{};
  }

 private:
  void read_packet(const containers::TsPacket& packet);
  void append_parameter_sets(Bytes& output, const containers::TsPacket& next_packet) const;

  containers::ProgramTracker tracker_;
  containers::PesReader pes_reader_;
  containers::KeyframeFinder keyframe_finder_;
  bool are_tables_due_ = false;
  bool are_parameter_sets_due_ = false;
};

}  // namespace fogrelay::ingest
