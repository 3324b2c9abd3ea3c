// Outputs each ID3 tag once, although the inputs of a splice can both have it.
#pragma once

#include <deque>

#include "media/containers/splice/stream_splicer.h"

namespace fogrelay::containers {

class MetadataSplicer : public StreamSplicer {
 public:
  void add_packet(QueuedPacket& packet) override;
  void release_packets() override { finish_packets(QueuedPacket::State::released); }
  void end_input(bool ends_at_keyframe) override;

 private:
  struct Tag {
    std::int64_t pts;
    Bytes bytes;
    bool is_of_previous_input = false;
  };

  void finish_tag(Tag tag);
  void finish_packets(QueuedPacket::State state);

  std::vector<QueuedPacket*> held_packets_;
  Bytes pes_packet_;  // The payloads of held_packets_.
  std::deque<Tag> output_tags_;
};

}  // namespace fogrelay::containers
