#include "apps/server/index_file.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <nlohmann/json.hpp>
#include <thread>

#include "drivers/posix/text_file.h"
#include "roles/origin/log_format.h"
#include "wire/jwt_encoding.h"
#include "wire/stream_access.h"

namespace fogrelay::server {
namespace {

constexpr std::size_t max_file_size = std::size_t{1} << 30;  // A full index has about 30 MB.
constexpr std::size_t min_compaction_size = 1 << 20;
constexpr Duration write_interval = 250ms;
constexpr const char* log_name = "stream-index.log";  // Index records, as in an origin's log.
constexpr const char* released_file_name = "stream-index.json";

// The file of release 0.4.0 is an array of signed records in base64url.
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

void read_file(const std::filesystem::path& path, const auto& read_contents) {
  try {
    if (exists(path)) read_contents(posix::read_text_file(path, max_file_size));
  } catch (const std::exception& error) {
    spdlog::warn("cannot read all of {}, so the index comes from the origins: {}", path.string(),
                 error.what());
  }
}

StreamIndex parse_log(std::string_view text) {
  StreamIndex index;
  for (origin::LoggedRecord& logged : origin::parse_segment(to_byte_view(text)).index_records)
    index.add_record(std::move(logged.record));
  return index;
}

void for_each_signed_record(const StreamIndex& index, const auto& handle_record) {
  for (const auto& [key, chain] : index.get_chains()) {
    for (const auto& [id, record] : chain.get_records()) {
      if (record.is_signed()) handle_record(record);
    }
  }
}

Bytes format_log(const StreamIndex& index) {
  Bytes bytes;
  for_each_signed_record(index, [&](const SignedRecord& record) {
    origin::append_index_record(bytes, {record, origin::RecordState::committed});
  });
  return bytes;
}

// Appends new records, and writes the file again once it has doubled.
class LogWriter {
 public:
  // With `initial_index`, the first write replaces the file.
  LogWriter(std::filesystem::path directory, std::size_t file_size, std::size_t compacted_size,
            std::optional<StreamIndex> initial_index)
      : directory_{std::move(directory)},
        must_replace_{initial_index.has_value()},
        compacted_size_{compacted_size},
        file_size_{file_size},
        unsaved_index_{std::move(initial_index).value_or(StreamIndex{})},
        thread_{std::bind_front(&LogWriter::write_records, this)} {}

  void add_record(const SignedRecord& record) {
    const std::scoped_lock lock{mutex_};
    unsaved_index_.add_record(record);
    condition_.notify_one();
  }

 private:
  void write_records(const std::stop_token& stop_token) {
    bool has_failed = false;
    std::unique_lock lock{mutex_};
    for (bool is_last = false; !is_last;) {
      if (!condition_.wait(lock, stop_token, [&] { return !unsaved_index_.get_chains().empty(); }))
        return;
      is_last = stop_token.stop_requested();
      const StreamIndex index = std::exchange(unsaved_index_, {});
      lock.unlock();
      try {
        write_index(index);
        has_failed = false;
      } catch (const std::runtime_error& error) {
        if (!std::exchange(has_failed, true))
          spdlog::warn("cannot save the stream index: {}", error.what());
        for_each_signed_record(index, std::bind_front(&LogWriter::add_record, this));
      }
      lock.lock();
      condition_.wait_for(lock, stop_token, write_interval, [] { return false; });
    }
  }

  void write_index(const StreamIndex& new_records) {
    const std::filesystem::path path = directory_ / log_name;
    Bytes bytes = format_log(new_records);
    if (!must_replace_ && exists(path)) {
      if (file_size_ < min_compaction_size + (2 * compacted_size_)) {
        file_size_ += bytes.size();
        return posix::append_text_file(path, to_string_view(bytes));
      }
      bytes = format_log(
          parse_log(posix::read_text_file(path, max_file_size).append(to_string_view(bytes))));
    }
    posix::write_text_file(path, to_string_view(bytes), posix::FileAccess::owner_only);
    file_size_ = compacted_size_ = bytes.size();
    must_replace_ = false;
    std::filesystem::remove(directory_ / released_file_name);
  }

  std::filesystem::path directory_;
  bool must_replace_;
  std::size_t compacted_size_;
  std::size_t file_size_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  StreamIndex unsaved_index_;  // Its chains' limits bound it while the disk stalls or fails.
  std::jthread thread_;
};

}  // namespace

void persist_stream_index(edge::EdgeConfig& config, const std::filesystem::path& state_directory) {
  std::size_t file_size = 0;
  bool must_replace = exists(state_directory / released_file_name);
  read_file(state_directory / log_name, [&](const std::string& text) {
    file_size = text.size();
    StreamIndex index = parse_log(text);
    // The records have checksums, and were verified on arrival. One of each chain shows its
    // cluster.
    for (const auto& [key, chain] : index.get_chains()) {
      if (verify_record(*chain.find_newest_record(), config.keys->list_origin_keys())) continue;
      must_replace = true;
      throw std::runtime_error{"its records do not match the origin's key"};
    }
    config.index = std::move(index);
  });
  read_file(state_directory / "match-breaks.json", [&](const std::string& text) {
    read_match_breaks(nlohmann::json::parse(text), config);
  });
  read_file(state_directory / released_file_name,
            [&](const std::string& text) { read_records(nlohmann::json::parse(text), config); });
  std::size_t compacted_size = 0;
  for_each_signed_record(config.index, [&](const SignedRecord& record) {
    compacted_size += origin::log_record_overhead + record.signed_bytes.size();
  });
  config.save_record = std::bind_front(
      &LogWriter::add_record,
      std::make_shared<LogWriter>(state_directory, file_size, compacted_size,
                                  must_replace ? std::optional{config.index} : std::nullopt));
}

}  // namespace fogrelay::server
