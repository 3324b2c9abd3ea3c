// Passes a player's output to the application's callbacks, and counts it.
#pragma once

#include <mutex>

#include "fogrelay/fogrelay.h"
#include "media/containers/splice/decoder_feed.h"

namespace fogrelay::library {

// Only get_statistics is thread-safe.
class CallbackOutput {
 public:
  explicit CallbackOutput(const fogrelay_callbacks& callbacks) : callbacks_(callbacks) {}

  void set_rendition_callback(fogrelay_rendition_callback callback) {
    handle_rendition_ = callback;
  }
  void play_chunk(TimePoint now, const PlayedChunk& chunk);
  void report_skip(SequenceNumber sequence, SkipReason reason);
  void report_late_skip(SequenceNumber sequence, SkipReason reason);
  void report_notice(PlayerNotice notice, std::string_view detail);
  void report_rendition(const RenditionChange& change);
  void report_cmaf_stream() const;
  void report_failure(const char* message) const;
  void handle_timeout(TimePoint now) { feed_.handle_timeout(now); }
  [[nodiscard]] fogrelay_statistics get_statistics() const;

 private:
  template <typename Callback, typename... Arguments>
  void invoke_callback(Callback callback, Arguments... arguments) const {
    if (callback != nullptr) {
      callback(callbacks_.user_data, arguments...);
    }
  }

  fogrelay_callbacks callbacks_;
  fogrelay_rendition_callback handle_rendition_ = nullptr;
  containers::DecoderFeed feed_{
      {.handle_data =
           [this](ByteView bytes) {
             invoke_callback(callbacks_.handle_data, bytes.data(), bytes.size());
           },
       .handle_discontinuity = [this] { invoke_callback(callbacks_.handle_discontinuity); }}};
  mutable std::mutex statistics_mutex_;
  fogrelay_statistics statistics_{};
};

}  // namespace fogrelay::library
