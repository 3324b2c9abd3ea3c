// Selects one of several senders, and turns its packets into origin input. See
// journal/encoder-reconnection.md.
#pragma once

#include <map>
#include <mutex>

#include "base/stream/encoder_status.h"
#include "media/ingest/aac_inserter.h"
#include "media/ingest/input_sender.h"
#include "media/ingest/reading_clock.h"
#include "media/ingest/ts_scanner.h"

namespace fogrelay::ingest {

// One sender is active. Another replaces it once it has closed or has sent no video for
// takeover_timeout, without loss of the new sender's first packets. So an encoder that died
// without closing can reconnect at once, and a second encoder cannot corrupt the stream. All
// senders relay the same program of a multiplex. Thread-safe.
class InputPipeline {
 public:
  static constexpr Duration takeover_timeout = 300ms;
  static_assert(takeover_timeout > RtpReorderBuffer::loss_timeout);

  // See ProgramFilter for `program_number`.
  explicit InputPipeline(std::function<void(const InputData&)> handle_input,
                         std::optional<std::uint16_t> program_number = std::nullopt);

  void enable_aac_insertion() { aac_inserter_.emplace(); }  // Call it before any input.

  // `sender_name` identifies one connection or source address, and appears in the log. That of
  // a network encoder has its address as one word.
  void add_bytes(TimePoint now, const std::string& sender_name, ByteView bytes);
  // For a sender whose `packets` always end with a whole video frame.
  void add_frames(TimePoint now, const std::string& sender_name, ByteView packets);
  // `datagram` can be RTP.
  void add_datagram(TimePoint now, const std::string& sender_name, ByteView datagram);
  // A network source calls it every source_poll_interval, unless input arrives.
  void handle_timeout(TimePoint now);
  void remove_sender(const std::string& sender_name);
  // A source at its connection limit closes the connection with the lowest value: the time of its
  // last video (or audio, in a program without video), and infinite_future for the active sender.
  [[nodiscard]] TimePoint get_eviction_rank(const std::string& sender_name) const;
  // The sender that EncoderStatus::matches_address selects takes over at a keyframe, once it has
  // sent for a while. An empty `address` selects none.
  void set_preferred_encoder(const std::string& address);
  // The same for the time in which set_preferred_encoder selects none.
  void set_default_encoder(const std::string& address);
  // The same for the time in which neither of those two selects a sender. While `is_required`, no
  // other network encoder can be active before the first video.
  void set_chosen_encoder(const std::string& host, bool is_required);
  void restore_codec_headers(const CodecHeaders& headers);  // Call it before any input.
  void set_peer_codec_headers(std::vector<CodecHeaders> headers);
  // Those of the active sender, if its keyframes lack them.
  [[nodiscard]] std::optional<CodecHeaders> find_codec_headers() const;
  // Each sender relays the first of the chosen programs that its PAT lists, and keeps it while it
  // is listed. An active sender of a multiplex that lists none appends its own. `numbers` take
  // precedence over earlier choices. With the constructor's `program_number`, there is no choice.
  void set_chosen_programs(const std::vector<std::uint16_t>& numbers);
  [[nodiscard]] std::vector<std::uint16_t> get_chosen_programs() const;
  [[nodiscard]] std::vector<EncoderStatus> list_encoders(TimePoint now) const;
  [[nodiscard]] std::vector<std::string> describe_browser_limits()
      const;  // Of the relayed program.
  void collect_metrics(MetricSink& sink) const;
  [[nodiscard]] std::optional<std::uint16_t> get_program_number() const { return program_number_; }

 private:
  using Senders = std::map<std::string, InputSender>;
  using NamedSender = Senders::value_type;
  struct Failures {
    int count = 0;
    TimePoint last_time;
  };

  void add_input(TimePoint now, const std::string& sender_name,
                 void (InputSender::*add_to_sender)(TimePoint, ByteView), ByteView bytes);
  NamedSender& find_or_add_sender(TimePoint now, const std::string& sender_name);
  void update_codec_headers(TimePoint now, NamedSender& named_sender);
  void report_invalid_input(TimePoint now, NamedSender& named_sender);
  void process_queue(TimePoint now, NamedSender& named_sender);
  void apply_program_choices();
  [[nodiscard]] bool can_take_over(TimePoint now, const InputSender& standby) const;
  [[nodiscard]] bool is_excluded_at_start(const std::string& sender_name) const;
  [[nodiscard]] const std::string& get_target_address() const;
  [[nodiscard]] bool is_switch_due(TimePoint now, const NamedSender& standby);
  // The active sender has closed or is replaced.
  void record_failure();
  [[nodiscard]] int get_failure_count(TimePoint now, const std::string& sender_name) const;
  [[nodiscard]] TimePoint get_input_time(const InputSender& sender) const;
  void record_standby_resumption(TimePoint now, const InputSender& standby);
  void follow_active_program();
  void activate_sender(TimePoint now, NamedSender& named_sender);
  void scan_packets(TimePoint now, ByteView packets);
  void deliver_input(InputData input);
  // The result is the storage of `input.bytes`, if they change.
  [[nodiscard]] Bytes start_video_at_keyframe(InputData& input);
  [[nodiscard]] bool can_log_problem(TimePoint now);

  mutable std::mutex mutex_;
  std::function<void(const InputData&)> handle_input_;
  std::optional<std::uint16_t> program_number_;
  std::vector<std::uint16_t> preferred_program_numbers_;  // All choices, by descending priority.
  std::optional<std::uint16_t> single_program_number_;    // Of the last stream with one program.
  std::optional<std::uint16_t> logged_program_number_;
  ReadingClock clock_;  // Of all times below, and of the senders.
  std::optional<AacInserter> aac_inserter_;
  TsScanner scanner_;
  Senders senders_;
  NamedSender* active_sender_ = nullptr;      // In `senders_`.
  std::map<std::string, Failures> failures_;  // By host, because each connection has another port.
  bool has_relayed_video_ = false;
  CodecHeaderCache header_cache_;
  bool are_cached_headers_due_ = false;  // Until scanner_ has the active sender's codec_headers.
  std::string preferred_address_;
  std::string default_address_;
  std::string chosen_host_;
  bool is_chosen_host_required_ = false;
  TimePoint preferred_start_time_;  // Of the preferred standby's uninterrupted input.
  TimePoint preferred_input_time_ = infinite_past;
  TimePoint standby_resume_time_ = infinite_past;  // After a silence that the active sender shared.
  TimePoint activation_time_;                      // Of the active sender.
  TimePoint last_active_time_ = infinite_past;
  TimePoint last_random_access_time_ = infinite_past;
  TimePoint next_log_time_ = infinite_past;
  bool is_waiting_for_keyframe_ = false;  // The active sender took over inside a GOP.
  bool expects_video_ = false;            // Any program so far had video.
  std::string logged_limits_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t random_access_count_ = 0;
  std::uint64_t discontinuity_count_ = 0;
  std::uint64_t sender_change_count_ = 0;
  std::uint64_t invalid_byte_count_ = 0;
};

}  // namespace fogrelay::ingest
