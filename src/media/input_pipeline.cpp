#include "media/input_pipeline.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace fogrelay {
namespace {

constexpr std::size_t max_sender_count = 8;
constexpr std::size_t max_standby_size = 8 << 20;
// A dead sender's last packets can arrive after its successor's first ones, for example from the
// SRT receive buffer. A standby sender's packets are kept for that long.
constexpr Duration max_sender_overlap = 500ms;
constexpr std::size_t format_probe_size = 2048;
constexpr Duration random_access_timeout = 12s;
constexpr Duration log_interval = 5s;

}  // namespace

InputPipeline::InputPipeline(std::function<void(const InputData&)> handle_input)
    : handle_input_(std::move(handle_input)),
      scanner_([this](const InputData& input) { deliver_input(input); }) {}

void InputPipeline::add_bytes(TimePoint now, const std::string& sender_name, ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  Sender& sender = find_or_add_sender(sender_name);
  sender.last_time = now;
  for (PacketRun& run : sender.aligner.align_bytes(bytes)) {
    if (sender_name == active_sender_name_) {
      if (run.follows_loss && can_log_problem(now)) {
        spdlog::warn(
            "input from {} has bytes between its 188-byte packets, which are discarded; RTP is "
            "supported over UDP only, with payload type 33 and a 12-byte header",
            sender_name);
      }
      scan_run(now, run);
    } else {
      add_standby_run(now, sender_name, sender, std::move(run));
    }
  }
  check_format(now, sender_name, sender, bytes);
}

void InputPipeline::remove_sender(const std::string& sender_name) {
  const std::scoped_lock lock(mutex_);
  if (sender_name == active_sender_name_) {
    spdlog::info("input from {} ended", sender_name);
    scanner_.flush_packets();
    active_sender_name_.reset();
  }
  senders_.erase(sender_name);
}

void InputPipeline::collect_metrics(MetricSink& sink) const {
  const std::scoped_lock lock(mutex_);
  const auto add_counter = [&sink](std::string_view name, std::string_view help,
                                   std::uint64_t value) {
    sink.add_metric(name, help, static_cast<double>(value));
  };
  add_counter("ingest_bytes_total", "Transport stream bytes accepted.", byte_count_);
  add_counter("ingest_random_access_points_total", "Keyframes at which a player can start.",
              random_access_count_);
  add_counter("ingest_discontinuities_total", "Input losses, encoder restarts and PMT changes.",
              discontinuity_count_);
  add_counter("ingest_sender_changes_total", "Times that a sender became the active one.",
              sender_change_count_);
  add_counter("ingest_invalid_bytes_total", "Bytes received that were not a transport stream.",
              invalid_byte_count_);
}

InputPipeline::Sender& InputPipeline::find_or_add_sender(const std::string& sender_name) {
  if (senders_.size() >= max_sender_count && !senders_.contains(sender_name)) {
    senders_.erase(std::ranges::min_element(senders_, {}, [this](const auto& entry) {
      return entry.first == active_sender_name_ ? infinite_future : entry.second.last_time;
    }));
  }
  return senders_[sender_name];
}

void InputPipeline::check_format(TimePoint now, const std::string& sender_name, Sender& sender,
                                 ByteView bytes) {
  const std::uint64_t discarded_size = sender.aligner.get_discarded_size();
  append_bytes(sender.first_bytes,
               bytes.first(std::min(bytes.size(), format_probe_size - sender.first_bytes.size())));
  if (discarded_size == 0) {
    return;
  }
  invalid_byte_count_ += std::min<std::uint64_t>(discarded_size, bytes.size());
  if (discarded_size >= format_probe_size && can_log_problem(now)) {
    spdlog::error("input from {} is not an MPEG transport stream: {}", sender_name,
                  describe_invalid_input(sender.first_bytes));
  }
}

void InputPipeline::add_standby_run(TimePoint now, const std::string& sender_name, Sender& sender,
                                    PacketRun run) {
  auto& runs = sender.standby_runs;
  sender.standby_size += run.packets.size();
  runs.push_back({now, std::move(run)});
  while (runs.size() > 1 && (runs.front().time < last_active_time_ - max_sender_overlap ||
                             sender.standby_size > max_standby_size)) {
    sender.standby_size -= runs.front().run.packets.size();
    runs.pop_front();
    if (active_sender_name_ && can_log_problem(now)) {
      spdlog::warn("input from {} is ignored while {} sends", sender_name, *active_sender_name_);
    }
  }
  if (active_sender_name_ && now - last_active_time_ < takeover_timeout) {
    return;
  }
  spdlog::info("receiving input from {}", sender_name);
  active_sender_name_ = sender_name;
  ++sender_change_count_;
  last_random_access_time_ = now;
  scanner_.mark_discontinuity();
  for (const StandbyRun& standby_run : std::exchange(runs, {})) {
    scan_run(now, standby_run.run);
  }
  sender.standby_size = 0;
}

void InputPipeline::scan_run(TimePoint now, const PacketRun& run) {
  if (now - last_active_time_ > takeover_timeout) {  // A pause does not count as a long GOP.
    last_random_access_time_ = now;
  }
  last_active_time_ = now;
  if (run.follows_loss) {
    scanner_.mark_discontinuity();
  }
  scanner_.scan_packets(run.packets);
  if (now - last_random_access_time_ > random_access_timeout && can_log_problem(now)) {
    spdlog::error(
        "players cannot start, because the input has had no random access point for "
        "{:.0f} s: {}",
        to_seconds(now - last_random_access_time_), scanner_.explain_missing_random_access());
  }
}

void InputPipeline::deliver_input(const InputData& input) {
  byte_count_ += input.bytes.size();
  discontinuity_count_ += input.is_discontinuity ? 1 : 0;
  if (input.is_random_access) {
    ++random_access_count_;
    last_random_access_time_ = last_active_time_;
    const std::string limits = scanner_.get_tracker().describe_limits();
    if (std::exchange(logged_limits_, limits) != limits && !limits.empty()) {
      spdlog::warn("the input is relayed, but {}", limits);
    }
  }
  handle_input_(input);
}

bool InputPipeline::can_log_problem(TimePoint now) {
  if (now < next_log_time_) {
    return false;
  }
  next_log_time_ = now + log_interval;
  return true;
}

}  // namespace fogrelay
