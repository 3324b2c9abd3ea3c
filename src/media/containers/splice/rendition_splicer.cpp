#include "media/containers/splice/rendition_splicer.h"

#include <utility>

#include "media/containers/splice/audio_splicer.h"
#include "media/containers/splice/metadata_splicer.h"
#include "media/containers/splice/video_splicer.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_queued_packet_count = (2 << 20) / ts_packet_size;

}  // namespace

void RenditionSplicer::add_chunk(const PlayedChunk& chunk) {
  const bool is_switch = last_chunk_ && last_chunk_->track_id != chunk.track_id;
  const bool follows_loss = follows_gap_ && last_chunk_ &&
                            (is_switch || chunk.sequence != last_chunk_->sequence.get_next());
  const bool is_interrupted = chunk.is_discontinuity || follows_loss || follows_skip_;
  ends_with_whole_frame_ |=
      last_chunk_ && !is_switch && chunk.confirms_frame_end(last_chunk_->sequence);
  const bool follows_whole_frame = is_interrupted && ends_with_whole_frame_;
  if (is_switch) {
    end_input(/*ends_at_keyframe=*/!follows_gap_ && !follows_skip_);
  } else if (!is_splicing_) {
    // The remapper must know the tables in case another rendition appears.
    Bytes ignored_output;
    for_each_packet(chunk.preamble,
                    [&](ByteView packet) { remapper_.remap_packet(packet, ignored_output); });
  } else if (is_interrupted) {
    end_input(/*ends_at_keyframe=*/false);
  }
  if (chunk.is_discontinuity) streams_.clear();  // Their timestamps may be in another time base.
  follows_gap_ = follows_skip_ = false;
  ends_with_whole_frame_ = chunk.confirms_frame_end(chunk.sequence);
  is_splicing_ = is_splicing_ || is_switch || chunk.can_switch;
  last_chunk_ = {.sequence = chunk.sequence,
                 .delay = chunk.delay,
                 .track_id = chunk.track_id,
                 .can_switch = true};
  if (!is_splicing_) {
    has_released_partial_frame_ = true;
    PlayedChunk marked_chunk = chunk;
    marked_chunk.is_discontinuity |= follows_loss;
    marked_chunk.follows_whole_frame = follows_whole_frame;
    return handle_chunk_(marked_chunk);
  }

  is_discontinuity_ = is_discontinuity_ || chunk.is_discontinuity || follows_loss;
  queue_chunk(chunk);
  for (auto& [pid, stream] : streams_) {
    if (++stream.idle_chunk_count > max_idle_chunk_count ||
        queue_.size() > max_queued_packet_count) {
      stream.splicer->release_packets();
      has_released_partial_frame_ |= stream.description.kind == StreamKind::video;
    }
  }
  output_packets();
}

bool RenditionSplicer::handle_skip(SequenceNumber sequence) {
  // A chunk of an ended epoch can be reported after later chunks have played.
  if (!last_chunk_ || sequence <= last_chunk_->sequence) return false;
  follows_gap_ = false;
  if (is_splicing_ && ends_with_whole_frame_) end_input(/*ends_at_keyframe=*/false);
  follows_skip_ = true;
  return true;
}

void RenditionSplicer::start_rendition(TrackId track_id) {
  if (!is_splicing_) return;
  end_input(
      /*ends_at_keyframe=*/!follows_gap_ && !follows_skip_ && last_chunk_->track_id != track_id);
}

void RenditionSplicer::end_stream() {
  if (is_splicing_) end_input(/*ends_at_keyframe=*/false);
  follows_skip_ = ends_with_whole_frame_ = false;
}

void RenditionSplicer::flush_packets() {
  if (is_splicing_ && follows_skip_) end_input(/*ends_at_keyframe=*/false);
  for (auto& [pid, stream] : streams_) stream.splicer->release_packets();
  output_packets();
}

void RenditionSplicer::end_input(bool ends_at_keyframe) {
  if (std::exchange(has_input_ended_, true)) return;
  for (auto& [pid, stream] : streams_) {
    if (ends_with_whole_frame_) stream.splicer->end_video_frame();
    stream.splicer->end_input(ends_at_keyframe);
  }
  output_packets();
  follows_whole_frame_ =
      !std::exchange(has_released_partial_frame_, false) || ends_with_whole_frame_;
  remapper_.start_input();
  rewriter_.start_input();
}

void RenditionSplicer::queue_chunk(const PlayedChunk& chunk) {
  const std::size_t offset = chunk.random_access_offset.value_or(chunk.payload.size());
  // A backup encoder's audio starts before its first keyframe.
  if (has_input_ended_ && chunk.is_discontinuity && !chunk.random_access_offset &&
      !remapper_.get_streams().empty()) {
    has_input_ended_ = false;
    omits_video_ = true;
  }
  if (!has_input_ended_) queue_packets(chunk.payload.first(offset));
  if (!chunk.random_access_offset) return;
  if (std::exchange(omits_video_, false)) end_input(/*ends_at_keyframe=*/true);
  if (std::exchange(has_input_ended_, false)) {
    next_preamble_.emplace();  // Every reader needs this preamble, so it is part of the stream.
    queue_packets(chunk.preamble);
  } else {
    next_preamble_ = remapper_.remap_preamble(chunk.preamble);
  }
  queue_packets(chunk.payload.subspan(offset));
}

void RenditionSplicer::queue_packets(ByteView packets) {
  Bytes remapped_packets;
  remapped_packets.reserve(packets.size());
  for_each_packet(packets,
                  [&](ByteView packet) { remapper_.remap_packet(packet, remapped_packets); });
  update_streams();
  for_each_packet(remapped_packets, [this](ByteView bytes) {
    QueuedPacket& packet = queue_.emplace_back();
    copy_bytes(bytes, packet.bytes.data());
    packet.preamble = std::exchange(next_preamble_, std::nullopt);
    const TsPacket fields = parse_ts_packet(bytes);
    if (const auto entry = streams_.find(fields.pid);
        entry != streams_.end() && !fields.payload.empty()) {
      entry->second.idle_chunk_count = 0;
      if (omits_video_ && entry->second.description.kind == StreamKind::video) {
        packet.state = QueuedPacket::State::dropped;
        return;
      }
      entry->second.splicer->add_packet(packet);
    }
  });
}

// A stream that leaves the PMT keeps its entry, because the next rendition may have it again.
void RenditionSplicer::update_streams() {
  for (const ElementaryStream& description : remapper_.get_streams()) {
    if (const auto entry = streams_.find(description.pid); entry != streams_.end()) {
      const ElementaryStream& previous = entry->second.description;
      if (previous.kind == description.kind &&
          (previous.kind == StreamKind::audio || previous.codec == description.codec)) {
        continue;
      }
      entry->second.splicer->release_packets();
      streams_.erase(entry);
    }
    if (description.kind == StreamKind::video) {
      streams_[description.pid] = {description, std::make_unique<VideoSplicer>(description)};
    } else if (description.kind == StreamKind::audio) {
      streams_[description.pid] = {description, std::make_unique<AudioSplicer>()};
    } else if (description.codec == Codec::timed_metadata) {
      streams_[description.pid] = {description, std::make_unique<MetadataSplicer>()};
    }
  }
}

// Like the origin's chunks, an output chunk marks only its first random access point.
void RenditionSplicer::output_packets() {
  if (queue_.empty()) return;
  PlayedChunk chunk = *last_chunk_;
  Bytes preamble;
  output_.clear();
  for (; !queue_.empty() && queue_.front().state != QueuedPacket::State::held; queue_.pop_front()) {
    QueuedPacket& packet = queue_.front();
    if (packet.preamble && !chunk.random_access_offset) {
      chunk.random_access_offset = static_cast<std::uint32_t>(output_.size());
      preamble = std::move(*packet.preamble);
      rewriter_.rewrite_preamble(preamble);
    }
    if (packet.state == QueuedPacket::State::dropped) {
      rewriter_.omit_packet(packet.bytes);
    } else {
      rewriter_.rewrite_packet(packet.bytes);
      append_bytes(output_, packet.bytes);
      for_each_packet(packet.inserted_packets, [this](ByteView bytes) {
        append_bytes(output_, bytes);
        rewriter_.insert_packet(MutableByteView{output_}.last(ts_packet_size));
      });
    }
  }
  if (output_.empty() && !chunk.random_access_offset) return;
  chunk.payload = output_;
  chunk.preamble = preamble;
  chunk.is_discontinuity = std::exchange(is_discontinuity_, false);
  chunk.follows_whole_frame = std::exchange(follows_whole_frame_, false);
  chunk.precedes_skip = follows_skip_;
  handle_chunk_(chunk);
}

}  // namespace fogrelay::containers
