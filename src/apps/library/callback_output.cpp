#include "apps/library/callback_output.h"

#include "base/stream/notice_text.h"

namespace fogrelay::library {

void CallbackOutput::play_chunk(TimePoint now, const PlayedChunk& chunk) {
  {
    const std::scoped_lock lock(statistics_mutex_);
    ++statistics_.played_chunk_count;
    statistics_.fog_bytes += chunk.fog_bytes;
    statistics_.edge_bytes += chunk.edge_bytes;
    statistics_.delay_microseconds = chunk.delay.count();
  }
  const bool has_consumer =
      callbacks_.handle_data != nullptr || callbacks_.handle_discontinuity != nullptr;
  if (has_consumer && chunk.format != TrackFormat::cmaf) feed_.add_chunk(now, chunk);
}

void CallbackOutput::report_skip(SequenceNumber sequence, SkipReason reason) {
  feed_.handle_skip(sequence);
  report_late_skip(sequence, reason);
}

void CallbackOutput::report_late_skip(SequenceNumber sequence, SkipReason reason) {
  {
    const std::scoped_lock lock(statistics_mutex_);
    ++statistics_.skipped_chunk_count;
  }
  invoke_callback(callbacks_.handle_skip, sequence.value,
                  std::string(get_skip_reason_name(reason)).c_str());
}

void CallbackOutput::report_notice(PlayerNotice notice, std::string_view detail) {
  if (notice == PlayerNotice::gap) feed_.handle_gap();
  if (notice == PlayerNotice::ended) feed_.end_stream();
  const std::string message = describe_notice(notice, detail);
  invoke_callback(callbacks_.handle_notice, std::string(get_notice_name(notice)).c_str(),
                  message.c_str(), std::string(detail).c_str());
}

void CallbackOutput::report_rendition(const RenditionChange& change) {
  feed_.start_rendition(change.track_id);
  invoke_callback(handle_rendition_,
                  static_cast<std::uint32_t>(change.bitrate.bits_per_second / 1000),
                  std::string(get_switch_reason_name(change.reason)).c_str());
}

void CallbackOutput::report_cmaf_stream() const {
  if (callbacks_.handle_data == nullptr) return;
  invoke_callback(callbacks_.handle_notice, "cmaf_stream",
                  "This is a CMAF stream, which plays only from the player's URL.", "");
}

void CallbackOutput::report_failure(const char* message) const {
  invoke_callback(callbacks_.handle_notice, "failed", "The player has stopped after an error.",
                  message);
}

fogrelay_statistics CallbackOutput::get_statistics() const {
  const std::scoped_lock lock(statistics_mutex_);
  return statistics_;
}

}  // namespace fogrelay::library
