#include "apps/server/index_file.h"

#include <spdlog/spdlog.h>

#include <future>
#include <nlohmann/json.hpp>

#include "drivers/posix/text_file.h"
#include "wire/jwt_encoding.h"
#include "wire/stream_access.h"

namespace fogrelay::server {
namespace {

constexpr std::size_t max_file_size = 16 << 20;

// The file is an array of signed records in base64url.
void read_records(const nlohmann::json& json, edge::EdgeConfig& config) {
  const std::vector<Key256> origin_keys = config.keys->list_origin_keys();
  std::size_t invalid_count = 0;
  for (const std::string& text : json.get<std::vector<std::string>>()) {
    const std::optional<SignedRecord> record = parse_record(decode_base64url(text));
    if (record && verify_record(*record, origin_keys)) {
      config.index.add_record(*record);
    } else {
      ++invalid_count;
    }
  }
  if (invalid_count > 0)
    throw std::runtime_error{
        fmt::format("{} records do not match the origin's key", invalid_count)};
}

// Release 0.3.0 stored where it saw each match end. An edge cannot sign, so these become local
// records of epoch 0. The file has no serials: each match gets 0, and each break 1.
void read_match_breaks(const nlohmann::json& json, edge::EdgeConfig& config) {
  for (const auto& track : json) {
    SignedRecord record;
    record.track_id = {track.at("track_id").get<std::uint16_t>()};
    const auto add_span = [&](const MatchId& match, std::uint32_t key_id) {
      record.previous_id = std::exchange(record.id, record.id.get_next());
      record.match = match;
      record.key_id = key_id;
      config.index.add_record(record);
    };
    for (const auto& entry : track.at("breaks")) {
      const SequenceNumber last_sequence{entry.at("last_match_sequence").get<std::uint64_t>()};
      if (!last_sequence.is_set()) continue;
      const std::uint64_t stream_id = derive_stream_id(entry.at("stream_name").get<std::string>());
      const std::uint32_t match_key_id = entry.at("match_key_id");
      add_span({stream_id, 0}, match_key_id);
      record.predecessor = last_sequence;
      record.first_sequence = last_sequence.get_next();
      add_span({stream_id, 1}, entry.value("last_key_id", match_key_id));
    }
  }
}

void read_file(const std::filesystem::path& path, edge::EdgeConfig& config,
               const auto& read_contents) {
  try {
    if (exists(path))
      read_contents(nlohmann::json::parse(posix::read_text_file(path, max_file_size)), config);
  } catch (const std::exception& error) {
    spdlog::warn("cannot read all of {}, so the index comes from the origins: {}", path.string(),
                 error.what());
  }
}

void write_records(const std::filesystem::path& path, const StreamIndex& index) {
  auto records = nlohmann::json::array();
  for (const auto& [key, chain] : index.get_chains()) {
    for (const auto& [id, record] : chain.get_records()) {
      if (record.is_signed()) records.push_back(encode_base64url(record.signed_bytes));
    }
  }
  try {
    posix::write_text_file(path, records.dump(), posix::FileAccess::owner_only);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot save the stream index: {}", error.what());
  }
}

}  // namespace

void persist_stream_index(edge::EdgeConfig& config, const std::filesystem::path& state_directory) {
  const std::filesystem::path path = state_directory / "stream-index.json";
  read_file(state_directory / "match-breaks.json", config, read_match_breaks);
  read_file(path, config, read_records);
  config.save_index = [path, last_write =
                                 std::make_shared<std::future<void>>()](const StreamIndex& index) {
    *last_write = std::async(std::launch::async,
                             [path, index, previous_write = std::move(*last_write)]() mutable {
                               if (previous_write.valid()) previous_write.get();
                               write_records(path, index);
                             });
  };
}

}  // namespace fogrelay::server
