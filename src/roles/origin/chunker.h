// Cuts the input of one epoch into chunks whose stripes fill their datagrams.
#pragma once

#include <deque>
#include <functional>

#include "roles/origin/origin.h"

namespace fogrelay::origin {

// A chunk before it is sealed.
struct ChunkDraft {
  SequenceNumber sequence;
  Bytes preamble;
  Bytes payload;
  // The packed form of both, if the input is packed. Valid only during the DraftHandler call.
  std::optional<ChunkContent> packed;
  std::optional<std::uint32_t> random_access_offset;
  std::optional<std::uint32_t> switch_point;
  bool is_discontinuity = false;
  std::uint64_t input_offset = 0;
  TimePoint first_byte_time;
  // The input time that the chunk covers: since the previous chunk ended, or since its own first
  // byte after a discontinuity.
  Duration duration{};
  TrackFormat format = TrackFormat::transport_stream;
  std::optional<MediaTime> media_time;  // Of the last input.
  std::uint64_t frame_end_mask = 0;     // See PlayedChunk.
};

// The longest preamble that fits into any chunk with one packet. It exceeds max_preamble_size.
[[nodiscard]] std::size_t get_max_unpacked_preamble_size(const Settings& settings);

class Chunker {
 public:
  using DraftHandler = std::function<void(const ChunkDraft& draft)>;

  // `settings` must outlive *this.
  Chunker(const Settings& settings, std::size_t payload_alignment, std::uint32_t epoch,
          Duration max_duration, TrackFormat format = TrackFormat::transport_stream);

  // Whether the next chunk continues its predecessor. By default, an epoch's first one does not.
  void set_contiguous(bool is_contiguous) { draft_.is_discontinuity = !is_contiguous; }
  void add_input(TimePoint arrival_time, const InputData& input, const DraftHandler& handle_draft);
  // Emits the chunk in progress if it has reached max_duration.
  void handle_timeout(TimePoint now, const DraftHandler& handle_draft);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  void add_record(TimePoint arrival_time, const InputData& input, const DraftHandler& handle_draft);
  void mark_random_access(TimePoint arrival_time, ByteView preamble,
                          const DraftHandler& handle_draft);
  void mark_frame_end(std::size_t distance);
  [[nodiscard]] std::uint64_t take_frame_end_mask();
  // The bytes that the chunk's stripes can hold besides its payload and a preamble of this size.
  [[nodiscard]] std::size_t get_unused_size(std::size_t preamble_size) const;
  // How many more input bytes are certain to fit beside a preamble of this size in the chunk.
  [[nodiscard]] std::size_t get_free_size(std::size_t preamble_size) const;
  void emit_draft(TimePoint end_time, const DraftHandler& handle_draft);

  const Settings& settings_;
  std::size_t payload_alignment_;
  Duration max_duration_;
  bool is_packing_;  // Concerns draft_.
  ChunkDraft draft_;
  Bytes stored_preamble_;  // Packed, if the payload is.
  TsPacker packer_;
  TimePoint previous_end_time_;
  TimePoint flush_time_ = infinite_future;  // Set while draft_ holds the end of a manifest.
  // Offsets count the bytes of all chunks.
  std::uint64_t draft_offset_ = 0;
  std::deque<std::uint64_t> end_offsets_;  // Of the chunks since a discontinuity, newest first.
  std::optional<std::uint64_t> frame_end_offset_;  // The latest one that is between two frames.
  std::uint64_t frame_end_mask_ = 0;               // For draft_, without bit 0.
};

}  // namespace fogrelay::origin
