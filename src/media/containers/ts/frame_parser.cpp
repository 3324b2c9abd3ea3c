#include "media/containers/ts/frame_parser.h"

#include <utility>

#include "media/containers/codec_backend.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_entry_count = 256;

}  // namespace

FrameParser::FrameParser(Codec codec, Bytes decoder_config, FrameHandler handle_frame)
    : decoder_config_(std::move(decoder_config)),
      handle_frame_(std::move(handle_frame)),
      splitter_(codec == Codec::timed_metadata ? nullptr
                                               : create_frame_splitter(codec, decoder_config_)) {}

void FrameParser::add_timestamps(Timestamps timestamps) {
  // A preamble, and some muxers, repeat the timestamps in each PES packet of a frame.
  // Without a splitter, each PES packet is a frame of its own.
  const bool is_continuation = splitter_ && timestamps == last_timestamps_;
  if (!is_continuation && timestamp_entries_.size() < max_entry_count) {
    timestamp_entries_.push_back({end_offset_, timestamps});
  }
  last_timestamps_ = timestamps;
}

void FrameParser::append_payload(ByteView payload) {
  append_bytes(unparsed_bytes_, payload);
  end_offset_ += std::ssize(payload);
}

void FrameParser::mark_loss() {
  if (loss_offsets_.size() == max_entry_count) {
    loss_offsets_.pop_back();
  }
  loss_offsets_.push_back(end_offset_);
}

void FrameParser::parse_frames() {
  if (!splitter_) {
    if (const Bytes frame = std::exchange(unparsed_bytes_, {}); !frame.empty()) {
      report_frame({.bytes = frame}, end_offset_);
    }
    return;
  }
  splitter_->split_frames(unparsed_bytes_, [this](const ParsedFrame& frame, std::int64_t offset) {
    report_frame(frame, offset);
  });
  unparsed_bytes_.clear();
}

void FrameParser::report_frame(ParsedFrame frame, std::int64_t next_frame_offset) {
  for (; !timestamp_entries_.empty() && timestamp_entries_.front().offset <= frame_offset_;
       timestamp_entries_.pop_front()) {
    frame.timestamps = timestamp_entries_.front().timestamps;
  }
  frame_offset_ = next_frame_offset;
  for (; !loss_offsets_.empty() && loss_offsets_.front() <= frame_offset_;
       loss_offsets_.pop_front()) {
    frame.is_damaged = true;
  }
  frame.decoder_config = decoder_config_;
  handle_frame_(frame);
}

}  // namespace fogrelay::containers
