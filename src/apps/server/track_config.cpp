#include "apps/server/track_config.h"

#include <fmt/format.h>

#include "apps/server/track_ids.h"
#include "base/address_scope.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/ingest/source_url.h"
#include "wire/catalog.h"

namespace fogrelay::server {
namespace {

using config_file::ConfigTable;

// A division by 1,000 is inexact, and would turn 1,027 kbit/s into the rendition `1026k`.
Bitrate from_kbps(double kbps) { return {static_cast<std::uint64_t>(kbps * 1000)}; }

StreamContract read_contract(const ConfigTable& table) {
  const double mean_kbps = table.get_number("mean_rate_kbps", 50, 1e6);
  StreamContract contract{from_kbps(mean_kbps)};
  if (const auto peak_kbps = table.find_number("peak_rate_kbps", mean_kbps, 10 * mean_kbps)) {
    contract.peak_rate = from_kbps(*peak_kbps);
  }
  if (const auto buffer_kbit =
          table.find_number("buffer_kbit", mean_kbps * to_seconds(min_declared_buffer),
                            mean_kbps * to_seconds(max_declared_buffer))) {
    contract.buffer_size = static_cast<std::uint64_t>(*buffer_kbit * bytes_per_kilobit);
  }
  return contract;
}

std::optional<std::string> find_name(const ConfigTable& table, std::string_view key) {
  std::optional<std::string> name = table.find_string(key);
  if (name && !is_valid_track_name(*name)) {
    table.reject_value(
        key, fmt::format("expected 1 to {} letters, digits, '.', '_' or '-'", max_track_name_size));
  }
  return name;
}

// `track` may be `root` itself.
ingest::IngestOptions read_input(const ConfigTable& root, const ConfigTable& track) {
  ingest::IngestOptions options;
  for (const ConfigTable* table : {&root, &track}) {
    const std::optional<std::string> source = table->find_string("input");
    if (source)
      options.source = is_file_source(*source) ? table->get_path("input").string() : *source;
  }
  const std::optional<std::string> passphrase = root.find_secret("input_passphrase");
  if (const auto url = cmaf_ingest::is_cmaf_source(options.source)
                           ? std::nullopt
                           : ingest::parse_source_url(options.source);
      url && url->protocol == ingest::SourceProtocol::srt && !url->is_srt_caller &&
      !is_loopback_address(url->address) && url->srt_passphrase.empty() && !passphrase) {
    root.reject_value(
        "input_passphrase_file",
        R"(without it, anyone who reaches the input can publish; to allow that, set input_passphrase = "")");
  }
  options.srt_passphrase = passphrase.value_or("");
  options.trusts_local_encoder = root.find_boolean("trust_local_encoder").value_or(false);
  if (const auto latency_ms = root.find_integer("srt_latency_ms", 20, 8000)) {
    options.srt_latency = std::chrono::milliseconds{*latency_ms};
  }
  options.program_number = track.find_integer("input_program", 1, 65'535);
  options.loop_file = root.find_boolean("loop_input").value_or(false);
  options.adds_aac_audio = root.find_boolean("add_aac_audio").value_or(false);
  return options;
}

// Compares the last of `tracks`, which `table` describes, with the others.
void reject_duplicate(const ConfigTable& table, std::span<const origin::TrackConfig> tracks) {
  const origin::TrackConfig& track = tracks.back();
  for (const origin::TrackConfig& other : tracks.first(tracks.size() - 1)) {
    if (other.id == track.id) {
      table.reject_value("track_id", fmt::format("another track has the id {}", track.id.value));
    }
    if (other.stream_name == track.stream_name && other.rendition_name == track.rendition_name) {
      table.reject_value("rendition", fmt::format("another track has the name {}/{}",
                                                  track.stream_name, track.rendition_name));
    }
  }
}

// Files differ slightly in duration, so each loop would move their keyframes further apart.
void reject_drifting_loop(const ConfigTable& root, const OriginFile& file) {
  const ingest::IngestOptions& last_input = file.inputs.back();
  if (!last_input.loop_file || !is_file_source(last_input.source)) return;
  for (std::size_t index = 0; index < file.inputs.size(); ++index) {
    if (file.config.tracks[index].stream_name == file.config.tracks.back().stream_name &&
        file.inputs[index].source != last_input.source) {
      root.reject_value("loop_input", "a ladder loops only as the programs of one file");
    }
  }
}

}  // namespace

void read_tracks(const ConfigTable& table, OriginFile& file) {
  std::vector<ConfigTable> entries = table.get_tables("tracks");
  if (entries.empty() || table.has_key("mean_rate_kbps")) entries.insert(entries.begin(), table);
  const std::string default_stream_name =
      find_name(table, "stream").value_or(origin::TrackConfig{}.stream_name);
  for (const ConfigTable& entry : entries) {
    const StreamContract contract = read_contract(entry);
    const std::optional<std::int64_t> explicit_id = entry.find_integer("track_id", 0, max_track_id);
    if (!explicit_id) file.implicit_id_indices.insert(file.inputs.size());
    const std::int64_t id = explicit_id.value_or(std::ssize(file.inputs));
    file.config.tracks.push_back(
        {.id = {static_cast<std::uint16_t>(id)},
         .contract = contract,
         .stream_name = find_name(entry, "stream").value_or(default_stream_name),
         .rendition_name =
             find_name(entry, "rendition").value_or(origin::get_default_rendition_name(contract))});
    reject_duplicate(entry, file.config.tracks);
    file.inputs.push_back(read_input(table, entry));
    file.inputs.back().match_clock_rate = contract.mean_rate;
    file.inputs.back().stream_name = file.config.tracks.back().stream_name;
    reject_drifting_loop(table, file);
    if (cmaf_ingest::is_cmaf_source(file.inputs.back().source)) {
      file.config.cmaf_stream_names.insert(file.inputs.back().stream_name);
    }
  }
  file.input_ca_path = table.find_path("input_ca_file");
}

}  // namespace fogrelay::server
