#include "media/ingest/ingest.h"

#include <spdlog/spdlog.h>

#include <list>
#include <set>
#include <thread>

#include "drivers/posix/clock.h"
#include "media/containers/ffmpeg/ffmpeg_api.h"
#include "media/containers/splice/audio_overlap.h"
#include "media/ingest/sources/source.h"
#include "media/ingest/switch_point_aligner.h"
#include "wire/coding/chunk.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t min_passphrase_size = 10;
constexpr std::size_t max_passphrase_size = 79;
constexpr Bitrate min_match_clock_rate = Bitrate::from_mbps(0.5);
constexpr Bitrate max_match_clock_rate = Bitrate::from_mbps(50);

const std::string& get_passphrase(const IngestOptions& options, const SourceUrl& url) {
  return url.srt_passphrase.empty() ? options.srt_passphrase : url.srt_passphrase;
}

// The indices of the tracks of each source.
std::map<std::string, std::vector<std::size_t>> group_tracks(
    const std::vector<IngestOptions>& tracks) {
  std::map<std::string, std::vector<std::size_t>> groups;
  for (std::size_t index = 0; index < tracks.size(); ++index) {
    groups[tracks[index].source].push_back(index);
  }
  return groups;
}

std::unique_ptr<Source> open_source(const std::vector<IngestOptions>& tracks,
                                    const std::vector<std::size_t>& track_indices) {
  const IngestOptions& options = tracks[track_indices.front()];
  if (options.source == match_clock_source) {
    std::vector<Bitrate> rates;
    for (const std::size_t index : track_indices) rates.push_back(tracks[index].match_clock_rate);
    return open_match_clock_source(rates);
  }
  const auto url = parse_source_url(options.source);
  if (!url) {
    return open_file_source(options.source,
                            {options.program_number, options.loop_file, track_indices.size() > 1});
  }
  if (url->protocol == SourceProtocol::srt) {
    const SrtOptions srt_options{get_passphrase(options, *url), options.srt_latency};
    return url->is_srt_caller
               ? open_srt_caller_source(*url, srt_options)
               : open_srt_listener_source(url->address, srt_options, options.trusts_local_encoder);
  }
  return url->protocol == SourceProtocol::udp ? open_udp_source(*url) : open_rtmp_source(*url);
}

// Adds up the values of each name.
struct MetricTotals final : MetricSink {
  void add_metric(std::string_view name, std::string_view help, double value) override {
    values[{std::string{name}, std::string{help}}] += value;
  }
  std::map<std::pair<std::string, std::string>, double> values;
};

class ThreadedIngest final : public Ingest {
 public:
  ThreadedIngest(const std::vector<IngestOptions>& tracks, IngestCallbacks callbacks)
      : callbacks_(std::move(callbacks)), pipelines_(tracks.size()) {
    for (const auto& [source, track_indices] : group_tracks(tracks)) {
      Reader& reader = readers_.emplace_back();
      reader.source = open_source(tracks, track_indices);
      for (const std::size_t index : track_indices) {
        pipelines_[index] = &reader.splitter.add_pipeline(create_input_handler(tracks, index),
                                                          tracks[index].program_number);
        pipelines_[index]->set_chosen_programs(tracks[index].chosen_program_numbers);
        pipelines_[index]->set_chosen_encoder("", tracks[index].awaits_chosen_encoder);
        if (const auto& headers = tracks[index].codec_headers) {
          pipelines_[index]->restore_codec_headers(*headers);
        }
        if (tracks[index].adds_aac_audio) pipelines_[index]->enable_aac_insertion();
      }
    }
    for (std::size_t index = 0; index < tracks.size(); ++index) {
      pipelines_by_stream_[tracks[index].stream_name].push_back(pipelines_[index]);
    }
    // All sources are open first, so that the files of a ladder start together.
    for (Reader& reader : readers_) {
      reader.thread = std::jthread(
          [this, &reader](const std::stop_token& stop_token) { read_source(stop_token, reader); });
    }
  }
  ~ThreadedIngest() override {
    for (Reader& reader : readers_) reader.thread.request_stop();
  }

  void collect_metrics(MetricSink& sink) const override {
    MetricTotals totals;
    for (const Reader& reader : readers_) reader.splitter.collect_metrics(totals);
    for (const auto& [key, value] : totals.values) sink.add_metric(key.first, key.second, value);
  }

  void set_chosen_programs(std::size_t track_index,
                           const std::vector<std::uint16_t>& numbers) override {
    pipelines_.at(track_index)->set_chosen_programs(numbers);
  }
  [[nodiscard]] std::vector<std::uint16_t> get_chosen_programs(
      std::size_t track_index) const override {
    return pipelines_.at(track_index)->get_chosen_programs();
  }
  void align_encoders() override {
    for (const auto& [name, pipelines] : pipelines_by_stream_) {
      std::string host;
      for (const EncoderStatus& encoder :
           pipelines[0]->list_encoders(posix::get_monotonic_time())) {
        if (encoder.is_active && encoder.is_sending) host = encoder.get_host();
      }
      for (InputPipeline* pipeline : std::span{pipelines}.subspan(1))
        pipeline->set_default_encoder(host);
    }
  }
  void set_chosen_encoder(std::size_t track_index, const std::string& host,
                          bool is_required) override {
    pipelines_.at(track_index)->set_chosen_encoder(host, is_required);
  }
  void set_peer_codec_headers(std::size_t track_index, std::vector<CodecHeaders> headers) override {
    pipelines_.at(track_index)->set_peer_codec_headers(std::move(headers));
  }
  [[nodiscard]] std::optional<CodecHeaders> find_codec_headers(
      std::size_t track_index) const override {
    return pipelines_.at(track_index)->find_codec_headers();
  }
  void set_preferred_encoder(std::size_t track_index, const std::string& address) override {
    pipelines_.at(track_index)->set_preferred_encoder(address);
  }
  [[nodiscard]] std::vector<EncoderStatus> list_encoders(std::size_t track_index) const override {
    return pipelines_.at(track_index)->list_encoders(posix::get_monotonic_time());
  }
  [[nodiscard]] std::vector<std::string> describe_browser_limits(
      std::size_t track_index) const override {
    return pipelines_.at(track_index)->describe_browser_limits();
  }

 private:
  struct Reader {
    std::unique_ptr<Source> source;
    ProgramSplitter splitter;
    std::jthread thread;
  };

  struct Ladder {
    explicit Ladder(std::size_t preamble_size_limit) : overlap(preamble_size_limit) {}

    std::mutex mutex;  // Each source has its own thread.
    SwitchPointAligner aligner;
    containers::AudioOverlap overlap;
  };

  std::function<void(const InputData&)> create_input_handler(
      const std::vector<IngestOptions>& tracks, std::size_t index) {
    const std::string& stream_name = tracks[index].stream_name;
    if (std::ranges::count(tracks, stream_name, &IngestOptions::stream_name) == 1) {
      return std::bind_front(callbacks_.handle_input, index);
    }
    Ladder& ladder =
        ladders_.try_emplace(stream_name, tracks[index].preamble_size_limit).first->second;
    return [this, index, &ladder](const InputData& input) {
      const std::scoped_lock lock(ladder.mutex);
      callbacks_.handle_input(index, ladder.overlap.extend_preamble(
                                         index, ladder.aligner.align_switch_point(index, input)));
    };
  }

  void read_source(const std::stop_token& stop_token, Reader& reader) const {
    std::string error;
    try {
      reader.source->read_input(stop_token, reader.splitter);
    } catch (const std::exception& exception) {
      error = exception.what();
      spdlog::error("input failed: {}", error);
    }
    if (callbacks_.handle_end && !stop_token.stop_requested()) {
      callbacks_.handle_end(error);
    }
  }

  IngestCallbacks callbacks_;
  std::map<std::string, Ladder> ladders_;  // By stream name.
  std::vector<InputPipeline*> pipelines_;  // By track index.
  std::map<std::string, std::vector<InputPipeline*>> pipelines_by_stream_;
  std::list<Reader> readers_;
};

void validate_track(const IngestOptions& options) {
  if (options.adds_aac_audio) std::ignore = containers::get_ffmpeg();
  if (options.source == match_clock_source) {
    const Bitrate rate = options.match_clock_rate;
    if (rate < min_match_clock_rate || rate > max_match_clock_rate) {
      throw std::runtime_error(fmt::format("match clock rate {} kbit/s is outside {} to {} kbit/s",
                                           rate.bits_per_second / 1000,
                                           min_match_clock_rate.bits_per_second / 1000,
                                           max_match_clock_rate.bits_per_second / 1000));
    }
  } else if (const auto url = parse_source_url(options.source)) {
    const std::size_t size = get_passphrase(options, *url).size();
    if (size != 0 && (size < min_passphrase_size || size > max_passphrase_size)) {
      throw std::runtime_error(fmt::format("SRT passphrase has {} characters; it needs {} to {}",
                                           size, min_passphrase_size, max_passphrase_size));
    }
  } else {
    std::ignore = open_file_source(options.source, {options.program_number});
  }
}

}  // namespace

bool sleep_until(const std::stop_token& stop_token, TimePoint time) {
  for (TimePoint now = posix::get_monotonic_time(); now < time && !stop_token.stop_requested();
       now = posix::get_monotonic_time()) {
    std::this_thread::sleep_for(std::min<Duration>(time - now, stop_check_interval));
  }
  return !stop_token.stop_requested();
}

void validate_ingest_options(const std::vector<IngestOptions>& tracks) {
  std::ranges::for_each(tracks, validate_track);
  for (const auto& [source, track_indices] : group_tracks(tracks)) {
    std::set<std::uint16_t> program_numbers;
    for (const std::size_t index : track_indices) {
      if (const auto number = tracks[index].program_number) program_numbers.insert(*number);
    }
    if (source != match_clock_source && track_indices.size() > 1 &&
        program_numbers.size() < track_indices.size()) {
      throw std::runtime_error(fmt::format(
          "the tracks at the indices {} have the same input, so each needs another input_program",
          fmt::join(track_indices, ", ")));
    }
  }
}

std::unique_ptr<Ingest> start_ingest(const std::vector<IngestOptions>& tracks,
                                     IngestCallbacks callbacks) {
  validate_ingest_options(tracks);
  return std::make_unique<ThreadedIngest>(tracks, std::move(callbacks));
}

}  // namespace fogrelay::ingest
