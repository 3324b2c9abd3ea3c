#include "media/ingest/input_pipeline.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/map_lookup.h"
#include "media/ingest/browser_limits.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t max_sender_count = 8;
constexpr Duration single_program_timeout = 1s;
// They must fit into an OriginStatus. A further choice replaces the oldest fallback.
constexpr std::size_t max_chosen_program_count = 4;
// A dead sender's last packets can arrive after its successor's first ones, for example from the
// SRT receive buffer. A new sender's packets are kept for that long. Those of a running backup are
// not, because they would repeat what has been relayed.
constexpr Duration max_sender_overlap = 500ms;
// While the active sender is silent, they are kept for this long.
constexpr Duration max_standby_delay = 2s;
constexpr Duration video_timeout = 2s;
constexpr Duration random_access_timeout = 12s;
constexpr Duration log_interval = 5s;
// A preferred encoder must have sent for this long, so that an unstable one stays the backup.
constexpr Duration min_preferred_duration = 2s;
// The same for an encoder that has failed, unless the operator prefers it. Each further failure
// doubles it.
constexpr Duration min_recovery_duration = 10s;
constexpr int max_recovery_doubling_count = 5;
constexpr Duration failure_retention = 600s;  // Since the host's last failure.
constexpr std::size_t max_failed_host_count = 64;
constexpr Duration max_keyframe_wait = 4s;  // For an encoder that does not mark its keyframes.
constexpr Duration max_input_gap = 1s;

std::string find_address(std::string_view sender_name) {
  for (const auto word : std::views::split(sender_name, ' ')) {
    const std::string_view text{word.begin(), word.end()};
    if (parse_address(text)) return std::string{text};
  }
  return {};
}

std::string find_host(std::string_view sender_name) {
  return EncoderStatus{find_address(sender_name)}.get_host();
}

bool has_address(std::string_view sender_name, std::string_view address) {
  return !address.empty() && EncoderStatus{find_address(sender_name)}.matches_address(address);
}

}  // namespace

InputPipeline::InputPipeline(std::function<void(const InputData&)> handle_input,
                             std::optional<std::uint16_t> program_number)
    : handle_input_(std::move(handle_input)),
      program_number_(program_number),
      scanner_([this](const InputData& input) { deliver_input(input); }) {}

void InputPipeline::add_bytes(TimePoint now, const std::string& sender_name, ByteView bytes) {
  add_input(now, sender_name, &InputSender::add_bytes, bytes);
}

void InputPipeline::add_frames(TimePoint now, const std::string& sender_name, ByteView packets) {
  add_input(now, sender_name, &InputSender::add_frames, packets);
}

void InputPipeline::add_datagram(TimePoint now, const std::string& sender_name, ByteView datagram) {
  add_input(now, sender_name, &InputSender::add_datagram, datagram);
}

void InputPipeline::handle_timeout(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  now = clock_.advance_time(now);
  clock_.expect_polling();
  for (NamedSender& named_sender : senders_) {
    named_sender.second.handle_timeout(now);
    if (named_sender.second.get_activity().packet_time == now) {
      process_queue(now, named_sender);
    }
  }
}

void InputPipeline::remove_sender(const std::string& sender_name) {
  const std::scoped_lock lock(mutex_);
  if (active_sender_ != nullptr && active_sender_->first == sender_name) {
    spdlog::info("input from {} ended", sender_name);
    scanner_.flush_packets();
    record_failure();
    active_sender_ = nullptr;
  }
  senders_.erase(sender_name);
}

TimePoint InputPipeline::get_eviction_rank(const std::string& sender_name) const {
  const std::scoped_lock lock(mutex_);
  const auto sender = senders_.find(sender_name);
  if (sender == senders_.end()) {
    return infinite_past;
  }
  return &*sender == active_sender_ ? infinite_future : sender->second.get_activity().primary_time;
}

void InputPipeline::set_preferred_encoder(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  preferred_address_ = address;
}

void InputPipeline::set_default_encoder(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  default_address_ = address;
}

void InputPipeline::set_chosen_encoder(const std::string& host, bool is_required) {
  const std::scoped_lock lock(mutex_);
  chosen_host_ = host;
  is_chosen_host_required_ = is_required;
}

void InputPipeline::restore_codec_headers(const CodecHeaders& headers) {
  header_cache_.restore_headers(headers);
}

void InputPipeline::set_peer_codec_headers(std::vector<CodecHeaders> headers) {
  const std::scoped_lock lock(mutex_);
  header_cache_.set_peer_headers(std::move(headers));
}

std::optional<CodecHeaders> InputPipeline::find_codec_headers() const {
  const std::scoped_lock lock(mutex_);
  if (active_sender_ == nullptr || !scanner_.needs_parameter_sets()) return std::nullopt;
  return active_sender_->second.codec_headers;
}

void InputPipeline::set_chosen_programs(const std::vector<std::uint16_t>& numbers) {
  const std::scoped_lock lock(mutex_);
  if (program_number_) return;
  std::vector<std::uint16_t>& choices = preferred_program_numbers_;
  for (const std::uint16_t number : numbers) std::erase(choices, number);
  choices.insert(choices.begin(), numbers.begin(), numbers.end());
  choices.resize(std::min(choices.size(), max_chosen_program_count));
  apply_program_choices();
}

std::vector<std::uint16_t> InputPipeline::get_chosen_programs() const {
  const std::scoped_lock lock(mutex_);
  return preferred_program_numbers_;
}

std::vector<EncoderStatus> InputPipeline::list_encoders(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  now = clock_.get_time(now);
  std::vector<EncoderStatus> encoders;
  for (const NamedSender& sender : senders_) {
    const SenderActivity& activity = sender.second.get_activity();
    const EncoderStatus encoder{find_address(sender.first), &sender == active_sender_,
                                get_input_time(sender.second) > now - max_input_gap};
    // A UDP sender never closes, so its silence stands for that.
    if (!encoder.address.empty() &&
        (encoder.is_active || now - activity.packet_time < video_timeout)) {
      encoders.push_back(encoder);
    }
  }
  return encoders;
}

std::vector<std::string> InputPipeline::describe_browser_limits() const {
  const std::scoped_lock lock(mutex_);
  return ingest::describe_browser_limits(scanner_.get_tracker().get_streams());
}

void InputPipeline::collect_metrics(MetricSink& sink) const {
  const std::scoped_lock lock(mutex_);
  sink.add_count("ingest_bytes_total", "Transport stream bytes accepted.", byte_count_);
  sink.add_count("ingest_random_access_points_total", "Keyframes at which a player can start.",
                 random_access_count_);
  sink.add_count("ingest_discontinuities_total", "Sender changes, timestamp jumps and PMT changes.",
                 discontinuity_count_);
  sink.add_count("ingest_continuity_errors_total", "Gaps in the video's continuity counter.",
                 scanner_.get_continuity_error_count());
  sink.add_count("ingest_sender_changes_total", "Times that a sender became the active one.",
                 sender_change_count_);
  sink.add_count("ingest_invalid_bytes_total", "Bytes received that were not a transport stream.",
                 invalid_byte_count_);
}

void InputPipeline::add_input(TimePoint now, const std::string& sender_name,
                              void (InputSender::*add_to_sender)(TimePoint, ByteView),
                              ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  const TimePoint arrival_time = std::exchange(now, clock_.advance_time(now));
  NamedSender& named_sender = find_or_add_sender(now, sender_name);
  std::invoke(add_to_sender, named_sender.second, now, bytes);
  update_codec_headers(arrival_time, named_sender);
  report_invalid_input(now, named_sender);
  process_queue(now, named_sender);
}

InputPipeline::NamedSender& InputPipeline::find_or_add_sender(TimePoint now,
                                                              const std::string& sender_name) {
  if (senders_.size() >= max_sender_count && !senders_.contains(sender_name)) {
    senders_.erase(std::ranges::min_element(senders_, {}, [this](const NamedSender& entry) {
      return &entry == active_sender_ ? infinite_future
                                      : std::max(entry.second.get_start_time(),
                                                 entry.second.get_activity().primary_time);
    }));
  }
  const auto [sender, is_new] = senders_.try_emplace(sender_name, now, program_number_);
  if (!is_new) return *sender;
  // A stream that has ended was a test signal rather than this sender's primary.
  if (active_sender_ != nullptr &&
      active_sender_->second.get_activity().packet_time < now - single_program_timeout) {
    single_program_number_.reset();
  }
  sender->second.set_preferred_programs(preferred_program_numbers_, single_program_number_);
  return *sender;
}

// `now` includes the origin's pauses, as the encoder's timestamps do.
void InputPipeline::update_codec_headers(TimePoint now, NamedSender& named_sender) {
  auto& [name, sender] = named_sender;
  std::optional<CodecHeaders> headers = sender.take_codec_headers(now);
  if (!headers) return;
  headers->host = find_host(name);
  headers->start_time = sender.codec_headers ? sender.codec_headers->start_time : now;
  // Another origin can supply the parameter sets after the sender has become active.
  are_cached_headers_due_ |= &named_sender == active_sender_ && headers->parameter_sets.empty() &&
                             sender.codec_headers && sender.codec_headers->parameter_sets.empty();
  sender.codec_headers = header_cache_.update_sender(name, std::move(*headers));
}

void InputPipeline::report_invalid_input(TimePoint now, NamedSender& named_sender) {
  auto& [name, sender] = named_sender;
  const std::uint64_t invalid_size = sender.take_invalid_size();
  invalid_byte_count_ += invalid_size;
  if (const auto reason = sender.explain_unusable_input(now); reason && can_log_problem(now)) {
    spdlog::error("input from {} {}", name, *reason);
  } else if (invalid_size > 0 && &named_sender == active_sender_ && can_log_problem(now)) {
    spdlog::warn("input from {} has {} bytes between its packets, which are discarded", name,
                 invalid_size);
  }
}

void InputPipeline::process_queue(TimePoint now, NamedSender& named_sender) {
  auto& [name, sender] = named_sender;
  if (!sender.has_queued_packets()) {
    return;
  }
  if (&named_sender != active_sender_) {
    record_standby_resumption(now, sender);
    const Duration overlap = sender.has_earlier_packets() ? 0s : max_sender_overlap;
    const bool has_discarded = sender.discard_packets_before(
        std::max(last_active_time_ - overlap, now - max_standby_delay));
    if (is_excluded_at_start(name)) return;
    if (can_take_over(now, sender)) {
      if (active_sender_ != nullptr) {
        record_failure();
        spdlog::warn("input from {} is replaced, because it sends no {}", active_sender_->first,
                     sender.declares_video() ? "video" : "audio");
      }
    } else if (is_switch_due(now, named_sender)) {
      sender.discard_earlier_packets();
    } else {
      if (has_discarded && !std::exchange(sender.is_logged_as_backup, true)) {
        spdlog::info("input from {} is a backup while {} is active", name, active_sender_->first);
      }
      return;
    }
    activate_sender(now, named_sender);
  }
  follow_active_program();
  scan_packets(now, sender.take_queued_packets());
}

void InputPipeline::apply_program_choices() {
  for (auto& [name, sender] : senders_)
    sender.set_preferred_programs(preferred_program_numbers_, single_program_number_);
}

// A stream with one program is no choice among channels, and may be only a test signal. A
// multiplex only prefers its number among the programs that have video.
void InputPipeline::follow_active_program() {
  const containers::ProgramFilter& filter = active_sender_->second.get_filter();
  const std::optional<std::uint16_t> number = filter.get_selected_number();
  if (program_number_ || !number) return;
  if (!filter.is_multiplex()) {
    if (std::exchange(single_program_number_, number) != number) apply_program_choices();
    return;
  }
  if (std::ranges::count(preferred_program_numbers_, *number) == 0) {
    if (preferred_program_numbers_.size() == max_chosen_program_count) {
      preferred_program_numbers_.erase(preferred_program_numbers_.begin() + 1);
    }
    preferred_program_numbers_.push_back(*number);
    apply_program_choices();
  }
  // An earlier choice that the sender's PAT lists again must not replace it after a restart either.
  const auto first_listed =
      std::ranges::find_first_of(preferred_program_numbers_, filter.get_listed_numbers());
  if (*first_listed != *number) {
    std::iter_swap(first_listed, std::ranges::find(preferred_program_numbers_, *number));
    apply_program_choices();
  }
  if (std::exchange(logged_program_number_, number) != number) {
    spdlog::info("relaying program {} of the programs {}; input_program selects another", *number,
                 fmt::join(filter.get_listed_numbers(), ", "));
  }
}

void InputPipeline::record_failure() {
  const auto& [name, sender] = *active_sender_;
  // An encoder that resumes at a keyframe starts with audio.
  if (sender.get_activity().primary_time == infinite_past) return;
  failures_[find_host(name)] = {get_failure_count(last_active_time_, name) + 1, last_active_time_};
  if (failures_.size() <= max_failed_host_count) return;
  failures_.erase(std::ranges::min_element(
      failures_, {}, [](const auto& entry) { return entry.second.last_time; }));
}

int InputPipeline::get_failure_count(TimePoint now, const std::string& sender_name) const {
  const Failures* failures = find_value(failures_, find_host(sender_name));
  return failures != nullptr && now - failures->last_time < failure_retention ? failures->count : 0;
}

// Of the last video, or of the last audio if no program so far had video.
TimePoint InputPipeline::get_input_time(const InputSender& sender) const {
  return expects_video_ ? sender.get_activity().video_time : sender.get_activity().primary_time;
}

// If both senders were silent, their common path has stalled, and the active one may be about to
// resume too. It gets that time once, so that a standby that sends in bursts can still take over.
void InputPipeline::record_standby_resumption(TimePoint now, const InputSender& standby) {
  const TimePoint previous_time = standby.get_activity().previous_packet_time;
  if (active_sender_ != nullptr && previous_time > infinite_past &&
      now - previous_time >= takeover_timeout &&
      standby_resume_time_ <= active_sender_->second.get_activity().primary_time) {
    standby_resume_time_ = now;
  }
}

bool InputPipeline::can_take_over(TimePoint now, const InputSender& standby) const {
  if (active_sender_ == nullptr) {
    return true;
  }
  if (now - standby_resume_time_ < takeover_timeout) {
    return false;
  }
  const InputSender& active = active_sender_->second;
  const SenderActivity& activity = active.get_activity();
  if (!standby.has_queued_packets_until(standby.get_activity().primary_time)) {
    // An encoder can reconnect while it has no video.
    return standby.has_queued_packets_until(standby.get_activity().audio_time) &&
           now - activity.packet_time > max_input_gap;
  }
  if (now - activity.packet_time >= takeover_timeout) {
    return true;
  }
  if (active.declares_video() && !standby.declares_video()) {
    return false;
  }
  // The standby must be several frames ahead, or two senders with a low frame rate would alternate.
  // A sender can become active with its tables, before its first frame.
  const TimePoint stop_time = std::max(
      activation_time_, standby.declares_video() ? activity.video_time : activity.primary_time);
  return now - stop_time >= takeover_timeout &&
         standby.get_activity().pes_start_times.front() > stop_time;
}

bool InputPipeline::is_excluded_at_start(const std::string& sender_name) const {
  return is_chosen_host_required_ && !has_relayed_video_ && !find_address(sender_name).empty() &&
         !has_address(sender_name, chosen_host_);
}

const std::string& InputPipeline::get_target_address() const {
  if (!preferred_address_.empty()) return preferred_address_;
  const bool has_default_sender = std::ranges::any_of(senders_, [this](const NamedSender& sender) {
    return has_address(sender.first, default_address_);
  });
  return has_default_sender ? default_address_ : chosen_host_;
}

bool InputPipeline::is_switch_due(TimePoint now, const NamedSender& standby) {
  const auto& [name, sender] = standby;
  const std::string& address = get_target_address();
  if (!has_address(name, address) || has_address(active_sender_->first, address)) return false;
  const SenderActivity& activity = sender.get_activity();
  const TimePoint previous_time = std::exchange(preferred_input_time_, get_input_time(sender));
  if (now - previous_time > max_input_gap) preferred_start_time_ = now;
  Duration min_duration = min_preferred_duration;
  if (const int failure_count = get_failure_count(now, name);
      preferred_address_.empty() && failure_count > 0) {
    // A gap in which the active sender would have taken over from this one is an interruption too.
    if (now - previous_time >= takeover_timeout &&
        active_sender_->second.get_activity().pes_start_times.front() > previous_time)
      preferred_start_time_ = now;
    min_duration =
        min_recovery_duration * (1 << std::min(failure_count - 1, max_recovery_doubling_count));
  }
  const bool can_mark_keyframe =
      now - std::max(activity.keyframe_time, sender.get_start_time()) < random_access_timeout;
  if (activity.keyframe_time != now && can_mark_keyframe) return false;
  const Duration wait = activity.keyframe_time == now ? 0s : max_keyframe_wait;
  return now - preferred_start_time_ >= min_duration + wait;
}

void InputPipeline::activate_sender(TimePoint now, NamedSender& named_sender) {
  auto& [name, sender] = named_sender;
  sender.is_logged_as_backup = false;
  spdlog::info("receiving input from {}", name);
  sender.repeat_headers();
  active_sender_ = &named_sender;
  activation_time_ = now;
  ++sender_change_count_;
  last_random_access_time_ = now;
  if (aac_inserter_) aac_inserter_.emplace();
  scanner_.mark_discontinuity();
  scanner_.clear_parameter_sets();
  are_cached_headers_due_ = true;
  is_waiting_for_keyframe_ = sender.has_earlier_packets();
}

void InputPipeline::scan_packets(TimePoint now, ByteView packets) {
  if (now - last_active_time_ > takeover_timeout) {  // A pause does not count as a long GOP.
    last_random_access_time_ = now;
  }
  last_active_time_ = now;
  if (const auto& headers = active_sender_->second.codec_headers;
      headers && std::exchange(are_cached_headers_due_, false)) {
    scanner_.set_default_parameter_sets(headers->parameter_sets);
  }
  const bool has_whole_frames = active_sender_->second.has_whole_frames();
  aac_inserter_ ? scanner_.scan_packets(aac_inserter_->insert_audio(packets), has_whole_frames)
                : scanner_.scan_packets(packets, has_whole_frames);
  const TimePoint video_time = active_sender_->second.get_activity().video_time;
  has_relayed_video_ |= video_time > infinite_past;
  if (video_time > infinite_past && now - video_time > video_timeout && can_log_problem(now)) {
    spdlog::error("input from {} continues, but has had no video for {:.0f} s",
                  active_sender_->first, to_seconds(now - video_time));
  } else if (now - last_random_access_time_ > random_access_timeout && can_log_problem(now)) {
    spdlog::error(
        "players cannot start, because the input has had no random access point for "
        "{:.0f} s: {}",
        to_seconds(now - last_random_access_time_), scanner_.explain_missing_random_access());
  }
}

void InputPipeline::deliver_input(InputData input) {
  const containers::Program& program = scanner_.get_tracker().get_program();
  expects_video_ |= program.video.has_value();
  input.is_audio_only = !program.video;
  input.has_video = false;
  if (program.video || !expects_video_) {
    containers::for_each_packet(input.bytes, [&](ByteView packet) {
      input.has_video =
          input.has_video || program.has_primary_payload(containers::parse_ts_packet(packet));
    });
  }
  const Bytes changed_bytes = is_waiting_for_keyframe_ ? start_video_at_keyframe(input) : Bytes{};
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

// The frames before the keyframe refer to pictures that no viewer has, so null packets replace
// them. They still count as video, because the sender is healthy.
Bytes InputPipeline::start_video_at_keyframe(InputData& input) {
  const auto& video = scanner_.get_tracker().get_program().video;
  if (!video) return {};
  Bytes bytes;
  if (input.is_random_access) {
    is_waiting_for_keyframe_ = false;
    // Viewers who are playing have the tables, but need the rest of the preamble too.
    const std::size_t table_size =
        containers::find_video_frame_start(input.preamble).value_or(input.preamble.size());
    append_bytes(bytes, input.preamble.subspan(table_size));
    input.preamble = input.preamble.first(table_size);
    append_bytes(bytes, input.bytes);
  } else {
    const Bytes null_payload(containers::ts_packet_size - 4, 0xff);
    containers::for_each_packet(input.bytes, [&](ByteView packet) {
      if (containers::parse_ts_packet(packet).pid != video->pid) return append_bytes(bytes, packet);
      append_bytes(bytes, Bytes{containers::ts_sync_byte, 0x1f, 0xff, 0x10});
      append_bytes(bytes, null_payload);
    });
  }
  input.bytes = bytes;
  return bytes;
}

bool InputPipeline::can_log_problem(TimePoint now) {
  if (now < next_log_time_) {
    return false;
  }
  next_log_time_ = now + log_interval;
  return true;
}

}  // namespace fogrelay::ingest
