#include "apps/server/mixed_ingest.h"

#include "base/map_lookup.h"
#include "media/cmaf_ingest/pull_thread.h"
#include "media/cmaf_ingest/push_receiver.h"

namespace fogrelay::server {
namespace {

using cmaf_ingest::PullThread;

// The indices of each HTTP source's tracks, highest rate first.
std::map<std::string, std::vector<std::size_t>> group_pulled_tracks(const OriginFile& file) {
  std::map<std::string, std::vector<std::size_t>> groups;
  for (std::size_t index = 0; index < file.inputs.size(); ++index) {
    if (cmaf_ingest::is_cmaf_source(file.inputs[index].source))
      groups[file.inputs[index].stream_name].push_back(index);
  }
  for (auto& [stream_name, indices] : groups) {
    std::ranges::stable_sort(indices, std::greater{}, [&](std::size_t index) {
      return file.config.tracks[index].contract.mean_rate;
    });
  }
  return groups;
}

cmaf_ingest::PullOptions open_source(const OriginFile& file, const ingest::IngestOptions& input) {
  if (!cmaf_ingest::is_push_source(input.source)) {
    return {.url = cmaf_ingest::parse_manifest_url(input.source),
            .requester = std::make_unique<http_client::HttpClient>(file.input_ca_path)};
  }
  const cmaf_ingest::PushUrl url = cmaf_ingest::parse_push_url(input.source);
  return {.url = url.manifest_url,
          .requester = std::make_unique<cmaf_ingest::PushReceiver>(
              url, file.host.state_directory / ("uploads_" + input.stream_name)),
          .is_pushed = true};
}

class MixedIngest final : public ingest::Ingest {
 public:
  MixedIngest(const OriginFile& file, const ingest::IngestCallbacks& callbacks,
              const std::function<bool()>& is_origin_active) {
    const auto create_handler = [&](const std::vector<std::size_t>& indices) {
      return
          [indices, handle_input = callbacks.handle_input](
              std::size_t index, const InputData& input) { handle_input(indices[index], input); };
    };
    for (const auto& [stream_name, indices] : group_pulled_tracks(file)) {
      cmaf_ingest::PullOptions options = open_source(file, file.inputs[indices.front()]);
      options.is_origin_active = is_origin_active;
      for (const std::size_t index : indices) {
        const origin::TrackConfig& track = file.config.tracks[index];
        cmaf_ingest::PulledTrack pulled{track.id, track.contract.mean_rate, options.tracks.size()};
        if (const auto number = file.inputs[index].program_number)
          pulled.listed_index = *number - 1;
        options.tracks.push_back(pulled);
      }
      threads_.push_back(std::make_unique<PullThread>(std::move(options), create_handler(indices)));
      for (const std::size_t index : indices) threads_by_track_[index] = threads_.back().get();
    }
    std::vector<ingest::IngestOptions> inputs;
    std::vector<std::size_t> indices;
    for (std::size_t index = 0; index < file.inputs.size(); ++index) {
      if (threads_by_track_.contains(index)) continue;
      ts_indices_[index] = inputs.size();
      inputs.push_back(file.inputs[index]);
      indices.push_back(index);
    }
    ts_ingest_ = ingest::start_ingest(inputs, {create_handler(indices), callbacks.handle_end});
  }

  void collect_metrics(MetricSink& sink) const override {
    ts_ingest_->collect_metrics(sink);
    std::size_t failing_count = 0;
    std::uint64_t discarded_size = 0;
    for (const auto& thread : threads_) {
      const cmaf_ingest::PullStatus status = thread->get_status();
      failing_count += status.problem.empty() ? 0 : 1;
      discarded_size += status.discarded_size;
    }
    sink.add_count("ingest_pull_failing_sources",
                   "HTTP sources that have an error or have stalled.", failing_count);
    sink.add_count("ingest_pull_discarded_bytes_total",
                   "Bytes of HTTP sources that arrived too late to be published.", discarded_size);
  }
  [[nodiscard]] std::string describe_input_error(std::size_t track_index) const override {
    const auto* thread = find_value(threads_by_track_, track_index);
    return thread == nullptr ? "" : (*thread)->get_status().problem;
  }

  void align_encoders() override { ts_ingest_->align_encoders(); }
  void set_chosen_programs(std::size_t track_index,
                           const std::vector<std::uint16_t>& numbers) override {
    call_ts_ingest(&Ingest::set_chosen_programs, track_index, numbers);
  }
  [[nodiscard]] std::vector<std::uint16_t> get_chosen_programs(
      std::size_t track_index) const override {
    return call_ts_ingest(&Ingest::get_chosen_programs, track_index);
  }
  void set_preferred_encoder(std::size_t track_index, const std::string& address) override {
    call_ts_ingest(&Ingest::set_preferred_encoder, track_index, address);
  }
  void set_chosen_encoder(std::size_t track_index, const std::string& host,
                          bool is_required) override {
    call_ts_ingest(&Ingest::set_chosen_encoder, track_index, host, is_required);
  }
  void set_peer_codec_headers(std::size_t track_index,
                              std::vector<ingest::CodecHeaders> headers) override {
    call_ts_ingest(&Ingest::set_peer_codec_headers, track_index, headers);
  }
  [[nodiscard]] std::optional<ingest::CodecHeaders> find_codec_headers(
      std::size_t track_index) const override {
    return call_ts_ingest(&Ingest::find_codec_headers, track_index);
  }
  [[nodiscard]] std::vector<EncoderStatus> list_encoders(std::size_t track_index) const override {
    return call_ts_ingest(&Ingest::list_encoders, track_index);
  }
  [[nodiscard]] std::vector<std::string> describe_browser_limits(
      std::size_t track_index) const override {
    return call_ts_ingest(&Ingest::describe_browser_limits, track_index);
  }

 private:
  // For a CMAF track, it has no effect and returns an empty result.
  template <
      typename Method, typename... Arguments,
      typename Result = std::invoke_result_t<Method, Ingest&, std::size_t, const Arguments&...>>
  Result call_ts_ingest(Method method, std::size_t track_index,
                        const Arguments&... arguments) const {
    const std::size_t* index = find_value(ts_indices_, track_index);
    return index == nullptr ? Result() : std::invoke(method, *ts_ingest_, *index, arguments...);
  }

  std::vector<std::unique_ptr<PullThread>> threads_;
  std::map<std::size_t, const PullThread*> threads_by_track_;
  std::map<std::size_t, std::size_t> ts_indices_;  // Of each MPEG-TS track in ts_ingest_.
  std::unique_ptr<Ingest> ts_ingest_;
};

void check_push_address(const ingest::IngestOptions& input,
                        const std::vector<ingest::IngestOptions>& inputs) {
  const Address address = cmaf_ingest::parse_push_url(input.source).address;
  for (const ingest::IngestOptions& other : inputs) {
    if (other.stream_name != input.stream_name && cmaf_ingest::is_push_source(other.source) &&
        cmaf_ingest::parse_push_url(other.source).address == address) {
      throw std::runtime_error{fmt::format("streams {} and {} both listen for uploads on {}",
                                           input.stream_name, other.stream_name,
                                           format_address(address))};
    }
  }
}

}  // namespace

void validate_inputs(const std::vector<ingest::IngestOptions>& inputs) {
  std::vector<ingest::IngestOptions> ts_inputs;
  for (const ingest::IngestOptions& input : inputs) {
    if (!cmaf_ingest::is_cmaf_source(input.source)) {
      ts_inputs.push_back(input);
      continue;
    }
    if (cmaf_ingest::is_push_source(input.source)) {
      check_push_address(input, inputs);
    } else {
      std::ignore = cmaf_ingest::parse_manifest_url(input.source);
    }
    const auto has_other_source = [&](const ingest::IngestOptions& other) {
      return other.stream_name == input.stream_name && other.source != input.source;
    };
    if (std::ranges::any_of(inputs, has_other_source)) {
      throw std::runtime_error{
          "a stream with an HTTP input must have the same input in all its renditions"};
    }
  }
  ingest::validate_ingest_options(ts_inputs);
}

std::unique_ptr<ingest::Ingest> start_mixed_ingest(const OriginFile& file,
                                                   const ingest::IngestCallbacks& callbacks,
                                                   const std::function<bool()>& is_origin_active) {
  return std::make_unique<MixedIngest>(file, callbacks, is_origin_active);
}

}  // namespace fogrelay::server
