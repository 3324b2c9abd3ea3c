// `fogrelay fetch`: copies the stream that a running origin has stored, at least its last 60 s.
#include <fmt/format.h>
#include <sodium.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "apps/cli/object_writer.h"
#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "apps/config/server_addresses.h"
#include "base/random.h"
#include "drivers/posix/event_loop.h"
#include "roles/origin/late_chunk.h"
#include "roles/origin/log_reader.h"
#include "roles/origin/logged_payload.h"
#include "wire/credentials.h"

namespace fogrelay::cli {
namespace {

struct FetchOptions {
  std::filesystem::path config_path;
  std::filesystem::path output_path;
  std::filesystem::path manifest_path;
  std::optional<std::size_t> origin_index;
  std::optional<std::uint16_t> track_id;
  bool accepts_incomplete_log = false;
  bool includes_abandoned_chunks = false;
};

origin::LogCopy copy_log(origin::LogReaderConfig config) {
  config.random_seed = generate_system_seed();
  const Address bind_address =
      config.origin_address.is_ipv4() ? Address::from_ipv4(0, 0) : Address{};
  posix::EventLoop loop{{.bind_address = bind_address}};
  origin::LogCopy result;
  const auto handle_copy = [&](origin::LogCopy copy) {
    result = std::move(copy);
    loop.request_stop();
  };
  loop.run_node(*origin::create_log_reader(config, loop.get_network(), handle_copy,
                                           posix::get_monotonic_time()));
  return result;
}

bool is_track_removed(const Catalog& catalog, TrackId track_id) {
  return !catalog.streams.empty() && find_track(catalog, track_id) == nullptr &&
         std::ranges::none_of(catalog.streams, [&](const CatalogStream& stream) {
           return std::ranges::count(stream.stopped_renditions, track_id, &CatalogTrack::id) > 0;
         });
}

// Returns a current track if `track_id`, the track of `copy`, has been removed.
std::optional<TrackId> find_replacement_track(const origin::LogCopy& copy, TrackId track_id) {
  if (copy.catalog.streams.empty()) return copy.configured_track_id;
  if (!is_track_removed(copy.catalog, track_id)) return std::nullopt;
  return copy.catalog.streams.front().renditions.front().id;
}

// Sets the origin and the track in `config`.
origin::LogCopy copy_first_available_log(origin::LogReaderConfig& config,
                                         const std::vector<Address>& origins,
                                         std::optional<std::uint16_t> requested_track_id) {
  std::vector<std::string> errors;
  for (const Address& address : origins) {
    config.origin_address = address;
    config.track_id = {requested_track_id.value_or(0)};
    origin::LogCopy copy = copy_log(config);
    // An origin either lacks the log of a removed track, or keeps it without expiry.
    if (const auto track_id = find_replacement_track(copy, config.track_id);
        track_id && !requested_track_id) {
      config.track_id = *track_id;
      copy = copy_log(config);
    }
    if (copy.error.empty()) return copy;
    errors.push_back(fmt::format("origin {}: {}", format_address(address), copy.error));
  }
  throw std::runtime_error{fmt::format("cannot fetch from {}", fmt::join(errors, "; "))};
}

// Sets `format` to that of the oldest late chunk.
origin::LateInput copy_late_input(origin::LogReaderConfig config, TrackFormat& format) {
  config.track_id = origin::get_late_track_id(config.track_id);
  // Late chunks are not committed, so a crash can lose some.
  const bool accepts_failure = std::exchange(config.accepts_incomplete_log, true);
  config.includes_abandoned_chunks = false;
  const origin::LogCopy copy = copy_log(config);
  if (!copy.error.empty() && !accepts_failure) {
    throw std::runtime_error{"cannot fetch the input that was too late to send: " + copy.error};
  }
  if (const std::string reason = copy.error + copy.warning; !reason.empty()) {
    fmt::print(stderr, "the origin's log of late input is incomplete: {}\n", reason);
  }
  origin::LateInput input;
  Bytes buffer;
  for (const auto& [sequence, sealed_chunk] : copy.sealed_chunks) {
    const ChunkHeader header = parse_chunk_header(sealed_chunk).value_or(ChunkHeader{});
    const auto content = origin::open_late_chunk(
        sealed_chunk, config.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!content)
      throw std::runtime_error{fmt::format("cannot open late chunk {}", sequence.value)};
    if (sequence == copy.sealed_chunks.begin()->first) format = header.format;
    input.add_chunk(*content);
  }
  return input;
}

std::string format_manifest_line(const ChunkHeader& header, ByteView payload) {
  Key256 digest{};
  crypto_hash_sha256(digest.data(), payload.data(), payload.size());
  const nlohmann::ordered_json line{{"sequence", header.sequence.value},
                                    {"epoch", header.sequence.get_epoch()},
                                    {"index", header.sequence.get_index()},
                                    {"predecessor", header.predecessor.value},
                                    {"predecessor_epoch", header.predecessor.get_epoch()},
                                    {"predecessor_index", header.predecessor.get_index()},
                                    {"origin_time_ms", to_seconds(header.origin_time) * 1000},
                                    {"size", payload.size()},
                                    {"sha256", config::format_key(digest)}};
  return line.dump() + '\n';
}

void write_output(const std::filesystem::path& path, const std::string& contents) {
  if (path.empty()) return;
  std::ofstream file{path == "-" ? "/dev/stdout" : path,
                     std::ios::binary | (path == "-" ? std::ios::app : std::ios::trunc)};
  if (!(file << contents << std::flush)) {
    throw std::system_error{errno, std::generic_category(), "cannot write " + path.string()};
  }
}

int run_fetch(const FetchOptions& options) {
  const config_file::ConfigTable table = config_file::ConfigTable::read_file(options.config_path);
  origin::LogReaderConfig config;
  config.cluster = config::read_cluster_info(table);
  config.keys =
      std::make_shared<KeyRing>(config::read_key_ring(table, *config.cluster, /*is_origin=*/true));
  config.accepts_incomplete_log = options.accepts_incomplete_log;
  config.includes_abandoned_chunks = options.includes_abandoned_chunks;
  std::vector<Address> origins = config::read_server_addresses(table, "origins");
  if (options.origin_index.value_or(0) >= origins.size()) {
    throw std::invalid_argument{fmt::format("{} lists {} origins, so it has none with index {}",
                                            options.config_path.string(), origins.size(),
                                            options.origin_index.value_or(0))};
  }
  if (options.origin_index) origins = {origins[*options.origin_index]};
  std::erase_if(origins, std::not_fn(config::is_resolved));
  if (origins.empty()) table.reject_value("origins", "cannot resolve the selected origin");

  const origin::LogCopy copy = copy_first_available_log(config, origins, options.track_id);
  origin::LateInput late_input;
  TrackFormat start_format{};
  // A manifest accounts for each byte of the output, and late input can repeat abandoned chunks.
  if (copy.has_late_input && options.manifest_path.empty() && !options.includes_abandoned_chunks) {
    late_input = copy_late_input(config, start_format);
  } else if (copy.has_late_input && !options.output_path.empty()) {
    fmt::print(stderr, "input that was too late to send is omitted; --output alone includes it\n");
  }
  std::string stream;
  std::string manifest;
  Bytes buffer;
  std::optional<ObjectWriter> object_writer;
  const auto add_payload = [&](TrackFormat format, SequenceNumber sequence, ByteView payload,
                               bool is_discontinuity) {
    if (format != TrackFormat::cmaf) {
      stream += to_string_view(payload);
    } else if (options.output_path == "-") {
      throw std::runtime_error{"the track is CMAF, so --output must name a directory"};
    } else if (!options.output_path.empty()) {
      if (!object_writer) object_writer.emplace(options.output_path);
      object_writer->add_payload(sequence, payload, is_discontinuity);
    }
  };
  const Bytes start_bytes = late_input.copy_start(
      copy.sealed_chunks.empty() ? std::nullopt
                                 : parse_chunk_header(copy.sealed_chunks.begin()->second));
  if (!start_bytes.empty()) add_payload(start_format, {}, start_bytes, /*is_discontinuity=*/true);
  std::size_t total_size = 0;
  for (const auto& [sequence, sealed_chunk] : copy.sealed_chunks) {
    const ChunkHeader header = parse_chunk_header(sealed_chunk).value_or(ChunkHeader{});
    const auto payload = origin::open_logged_payload(
        sealed_chunk, config.keys->derive_content_key(header.track_id, header.key_id), buffer);
    if (!payload) throw std::runtime_error{fmt::format("cannot unpack chunk {}", sequence.value)};
    total_size += payload->size();
    const auto next = copy.sealed_chunks.upper_bound(sequence);
    const Bytes late_bytes = late_input.copy_gap(sequence, next == copy.sealed_chunks.end()
                                                               ? std::nullopt
                                                               : parse_chunk_header(next->second));
    add_payload(header.format, sequence, *payload, header.is_discontinuity);
    add_payload(header.format, sequence, late_bytes, /*is_discontinuity=*/false);
    manifest += format_manifest_line(header, *payload);
  }
  if (object_writer) {
    fmt::print(stderr, "{}\n", object_writer->write_objects());
    // The track's input has changed within the log.
    if (!stream.empty()) write_output(options.output_path / "stream.ts", stream);
  } else {
    write_output(options.output_path, stream);
  }
  write_output(options.manifest_path, manifest);
  if (!copy.warning.empty())
    fmt::print(stderr, "the origin's log is incomplete: {}\n", copy.warning);
  if (copy.unconfirmed_count > 0) {
    fmt::print(stderr, "no origin confirms the publication of the last {} chunks\n",
               copy.unconfirmed_count);
  }
  fmt::print(stderr, "fetched {} chunks, {} bytes\n", copy.sealed_chunks.size(), total_size);
  return 0;
}

}  // namespace

void add_fetch_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<FetchOptions>();
  CLI::App* command = app.add_subcommand(
      "fetch", "Copy the stream that a running origin has stored, at least its last 60 s");
  command->add_option("--config", options->config_path, "An origin's configuration file")
      ->required();
  CLI::App* outputs = command->add_option_group("outputs")->require_option(1, 2);
  outputs->add_option(
      "--output", options->output_path,
      "File for the stream, or - for stdout; a directory for the objects of a CMAF track");
  outputs->add_option("--manifest", options->manifest_path,
                      "File for one JSON line per chunk: sequence, size, sha256 and more");
  command->add_option("--origin-index", options->origin_index,
                      "Read this origin; default: the first one that answers");
  command->add_option(
      "--track-id", options->track_id,
      "The track, as `fogrelay status` lists it; default: 0, unless it was removed");
  command->add_flag("--allow-incomplete", options->accepts_incomplete_log,
                    "Read a log with missing chunks, or the only survivor of three origins");
  command->add_flag("--include-abandoned", options->includes_abandoned_chunks,
                    "Also copy chunks that a failing origin stored but never published");
  command->callback([options, &exit_code] { exit_code = run_fetch(*options); });
}

}  // namespace fogrelay::cli
