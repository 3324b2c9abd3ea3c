// Turns the bytes of one or more senders into origin input.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "media/ts/packet_aligner.h"
#include "media/ts/ts_scanner.h"

namespace fogrelay {

// One sender is active. Another replaces it once it has closed or has been silent for
// takeover_timeout, without loss of the new sender's first packets. So an encoder that died
// without closing can reconnect at once, and a second encoder cannot corrupt the stream.
// Thread-safe.
class InputPipeline {
 public:
  static constexpr Duration takeover_timeout = 300ms;

  explicit InputPipeline(std::function<void(const InputData&)> handle_input);

  // `sender_name` identifies one connection or source address, and appears in the log.
  void add_bytes(TimePoint now, const std::string& sender_name, ByteView bytes);
  void remove_sender(const std::string& sender_name);
  void collect_metrics(MetricSink& sink) const;

 private:
  struct StandbyRun {
    TimePoint time;
    PacketRun run;
  };
  struct Sender {
    PacketAligner aligner;
    Bytes first_bytes;  // For describe_invalid_input.
    TimePoint last_time;
    std::deque<StandbyRun> standby_runs;
    std::size_t standby_size = 0;
  };

  Sender& find_or_add_sender(const std::string& sender_name);
  void check_format(TimePoint now, const std::string& sender_name, Sender& sender, ByteView bytes);
  void add_standby_run(TimePoint now, const std::string& sender_name, Sender& sender,
                       PacketRun run);
  void scan_run(TimePoint now, const PacketRun& run);
  void deliver_input(const InputData& input);
  [[nodiscard]] bool can_log_problem(TimePoint now);

  mutable std::mutex mutex_;
  std::function<void(const InputData&)> handle_input_;
  TsScanner scanner_;
  std::map<std::string, Sender> senders_;
  std::optional<std::string> active_sender_name_;
  TimePoint last_active_time_ = infinite_past;
  TimePoint last_random_access_time_ = infinite_past;
  TimePoint next_log_time_ = infinite_past;
  std::string logged_limits_;
  std::uint64_t byte_count_ = 0;
  std::uint64_t random_access_count_ = 0;
  std::uint64_t discontinuity_count_ = 0;
  std::uint64_t sender_change_count_ = 0;
  std::uint64_t invalid_byte_count_ = 0;
};

}  // namespace fogrelay
