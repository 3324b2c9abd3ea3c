#include "apps/server/input_keeper.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "drivers/posix/text_file.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/ingest/source_url.h"

namespace fogrelay::server {
namespace {

using ChoicesByTrackId = std::map<std::string, StoredEncoder>;

constexpr std::size_t max_file_size = 1 << 20;

nlohmann::json encode_choice(const ingest::EncoderChoice& choice) {
  return {{"version", choice.version}, {"host", choice.host}};
}

ingest::EncoderChoice decode_choice(const nlohmann::json& json) {
  return {json.at("version"), json.at("host")};
}

ChoicesByTrackId read_choices(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return {};
  try {
    ChoicesByTrackId choices;
    const auto json = nlohmann::json::parse(posix::read_text_file(path, max_file_size));
    for (const auto& [track_id, choice] : json.items())
      choices[track_id] = {decode_choice(choice), choice.value("local_host", "")};
    return choices;
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which has no readable encoders: {}", path.string(), error.what());
    return {};
  }
}

bool uses_connections(const std::string& source) {
  if (cmaf_ingest::is_cmaf_source(source)) return false;
  const std::optional<ingest::SourceUrl> url = ingest::parse_source_url(source);
  return url && url->protocol != ingest::SourceProtocol::udp;
}

}  // namespace

InputKeeper::InputKeeper(OriginFile& file, StateFileWriter& writer, TimePoint now)
    : config_(file.config),
      writer_(writer),
      choices_path_(file.host.state_directory / "input_encoders.json") {
  ChoicesByTrackId choices = read_choices(choices_path_);
  for (std::size_t index = 0; index < file.inputs.size(); ++index) {
    ingest::IngestOptions& input = file.inputs[index];
    const TrackId track_id = config_.tracks[index].id;
    header_files_.emplace_back(file.host.state_directory, track_id,
                               config_.get_wall_clock_offset());
    input.codec_headers = header_files_.back().get_headers();
    input.awaits_chosen_encoder = true;
    stored_choices_.push_back(choices[std::to_string(track_id.value)]);
    trackers_.emplace_back(now, stored_choices_.back().choice, uses_connections(input.source),
                           stored_choices_.back().local_host);
  }
}

void InputKeeper::exchange_state(TimePoint now, ingest::Ingest& ingest, origin::Origin& origin) {
  for (std::size_t index = 0; index < trackers_.size(); ++index)
    exchange_track_state(now, index, ingest, origin);
  store_choices();
}

// The record is a CBOR map with the keys of the codec headers, those of the encoder, or both.
void InputKeeper::exchange_track_state(TimePoint now, std::size_t track_index,
                                       ingest::Ingest& ingest, origin::Origin& origin) {
  const TrackId track_id = config_.tracks[track_index].id;
  const Duration wall_clock_offset = config_.get_wall_clock_offset();
  std::vector<ingest::CodecHeaders> peer_headers;
  std::vector<ingest::EncoderReport> peer_reports;
  for (const Bytes& bytes : origin.list_peer_codec_headers(track_id)) {
    try {
      const auto record = nlohmann::json::from_cbor(bytes);
      if (record.contains("encoder"))
        peer_reports.push_back({decode_choice(record.at("encoder")), record.at("is_relayed")});
      if (record.contains("parameter_sets"))
        peer_headers.push_back(decode_codec_headers(record, wall_clock_offset));
    } catch (const nlohmann::json::exception& error) {
      spdlog::debug("ignoring another origin's input record for track {}: {}", track_id.value,
                    error.what());
    }
  }
  ingest.set_peer_codec_headers(track_index, std::move(peer_headers));

  ingest::EncoderChoiceTracker& tracker = trackers_[track_index];
  tracker.update_choice(now, {origin.is_active(), config_.origins.size() > 1 && !origin.is_ready()},
                        ingest.list_encoders(track_index), peer_reports);
  ingest.set_chosen_encoder(track_index, tracker.get_chosen_host(), tracker.is_required());

  nlohmann::json record;
  if (const auto headers = ingest.find_codec_headers(track_index)) {
    header_files_[track_index].store_headers(*headers, wall_clock_offset, writer_);
    record = encode_codec_headers(*headers, wall_clock_offset);
  }
  if (const ingest::EncoderReport& report = tracker.get_report(); !report.choice.host.empty()) {
    record["encoder"] = encode_choice(report.choice);
    record["is_relayed"] = report.is_relayed;
  }
  origin.set_codec_headers(track_id, record.is_null() ? Bytes{} : nlohmann::json::to_cbor(record));
}

void InputKeeper::store_choices() {
  std::vector<StoredEncoder> choices;
  for (const ingest::EncoderChoiceTracker& tracker : trackers_)
    choices.push_back({tracker.get_report().choice, tracker.get_local_host()});
  if (std::exchange(stored_choices_, choices) == choices) return;
  nlohmann::json json;
  for (std::size_t index = 0; index < choices.size(); ++index) {
    nlohmann::json& entry = json[std::to_string(config_.tracks[index].id.value)];
    entry = encode_choice(choices[index].choice);
    entry["local_host"] = choices[index].local_host;
  }
  writer_.replace_file(choices_path_, {json.dump(), posix::FileAccess::everyone,
                                       "a restart may select another encoder"});
}

}  // namespace fogrelay::server
