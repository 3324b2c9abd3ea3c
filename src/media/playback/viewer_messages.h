// Decides what a viewer is told, from the player's notices and from the absence of video.
#pragma once

#include <map>

#include "base/stream/player_output.h"
#include "media/containers/ts/program_tracker.h"
#include "media/playback/cdn_fallback.h"

namespace fogrelay::playback {

// Logs each new message. `now` must not decrease.
class ViewerMessages {
 public:
  // `edge_names` are listed when no edge answers. `denial_advice` must outlive *this.
  explicit ViewerMessages(std::span<const std::string> edge_names,
                          std::string_view denial_advice =
                              "Get a new viewer token for this stream from its provider. Put it in "
                              "the token file, or restart fogrelay play with it.");

  void set_cdn_fallback(CdnFallback fallback) { fallback_ = std::move(fallback); }
  // Offers the public URLs if no edge has answered the first join within a second. A page's
  // handshakes can take longer.
  void enable_join_timeout() { is_joining_ = true; }
  void handle_chunk(TimePoint now, const PlayedChunk& chunk = {});
  void handle_held_chunk(TimePoint now);  // See PlayerOutput::report_held_chunk.
  void handle_notice(TimePoint now, PlayerNotice notice, std::string_view detail);
  void handle_timeout(TimePoint now);  // Call it several times a second.
  // With Player::are_servers_unreachable, which no notice reports between two matches.
  void set_servers_unreachable(bool is_unreachable) { are_servers_unreachable_ = is_unreachable; }
  void handle_suspension();  // See Player::set_suspended. The next admission or wait ends it.

  [[nodiscard]] const std::string& get_last_message() const { return last_message_; }
  // Why no chunk is played at present. Empty if no cause is known.
  [[nodiscard]] std::string get_interruption() const;
  // The name of its Cause, or an empty text.
  [[nodiscard]] std::string_view get_interruption_cause() const;
  // Set while the player waits for admission, once the other edges have had time to admit it, and
  // in an outage if a CDN is known. The value is the first of list_overflow_urls, or empty.
  [[nodiscard]] std::optional<std::string> get_overflow_url(TimePoint now) const;
  // The preferred one first. Empty unless get_overflow_url is set.
  [[nodiscard]] std::vector<std::string> list_overflow_urls(TimePoint now) const;
  // The operator's present limit on the CDN. Zero: none.
  [[nodiscard]] Bitrate get_cdn_max_rate() const {
    const bool is_unanswered = is_joining_ && !fallback_.playlist_urls.empty();
    return is_unanswered || interruptions_.contains(Cause::unreachable) ? fallback_.max_rate
                                                                        : Bitrate{};
  }
  // True if an edge refused the token, and no other has accepted it within a timeout.
  [[nodiscard]] bool is_access_denied(TimePoint now) const { return now >= denial_deadline_; }
  // True while a server refuses the account itself. The CDN must not replace the stream then.
  [[nodiscard]] bool is_denial_final() const {
    return is_denial_final_ && interruptions_.contains(Cause::denied);
  }

 private:
  // In order of precedence.
  enum class Cause : std::uint8_t { denied, ended, unreachable, waiting, starved, slow, silence };

  // True if the program's video has arrived before, and `chunk` has none of it.
  [[nodiscard]] bool lacks_video(const PlayedChunk& chunk);

  containers::ProgramTracker tracker_;
  bool has_video_arrived_ = false;
  std::string_view denial_advice_;
  std::string edge_list_;
  std::string last_message_ = "Connecting.";
  std::map<Cause, std::string> interruptions_;
  CdnFallback fallback_;
  std::string overflow_url_;
  TimePoint overflow_time_ = infinite_future;
  TimePoint playlist_time_ = infinite_future;  // From then on, only fallback_'s URLs are of use.
  TimePoint chunk_time_ = infinite_past;
  TimePoint silence_deadline_ = infinite_future;
  TimePoint denial_deadline_ = infinite_future;
  bool is_denial_final_ = false;  // Of the latest denial.
  bool is_joining_ = false;
  bool is_waiting_ = false;
  bool are_servers_unreachable_ = false;
  bool is_stopped_ = false;  // The next chunk is announced.
};

}  // namespace fogrelay::playback
