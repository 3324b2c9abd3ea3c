#include "testing/harness/run/shard_result.h"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace fogrelay::harness {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RealTimes, real_s, computing_s, socket_s, waiting_s, cpu_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ThreadTimes, host_index, core_count, name, node_count, seconds)

RealTimes& RealTimes::operator+=(const RealTimes& other) {
  real_s += other.real_s;
  computing_s += other.computing_s;
  socket_s += other.socket_s;
  waiting_s += other.waiting_s;
  cpu_s += other.cpu_s;
  held_clock_s += other.held_clock_s;
  return *this;
}

namespace {

// A file is a CBOR sequence: the record as a byte string, then a map. nlohmann::json would read
// the record one byte at a time.
constexpr std::uint8_t byte_string_prefix = 0x5b;  // Its size follows in 8 bytes.
using RecordHeader = std::array<std::uint8_t, 1 + sizeof(std::uint64_t)>;

void write_record(std::ostream& file, ByteView record) {
  RecordHeader header{byte_string_prefix};
  write_big_endian<std::uint64_t>(&header[1], record.size());
  file << to_string_view(header) << to_string_view(record);
}

Bytes read_record(std::istream& file, const std::filesystem::path& path) {
  RecordHeader header{};
  file.read(reinterpret_cast<char*>(header.data()), header.size());
  const auto size = read_big_endian<std::uint64_t>(&header[1]);
  if (header[0] != byte_string_prefix || size > std::filesystem::file_size(path))
    throw std::invalid_argument(
        fmt::format("{} is malformed: it has no whole record", path.string()));
  Bytes record(size);
  file.read(reinterpret_cast<char*>(record.data()), static_cast<std::streamsize>(size));
  return record;
}

}  // namespace

std::string get_result_file_name(std::uint32_t shard_index) {
  return fmt::format("shard-{}.cbor", shard_index);
}

void write_shard_result(const std::filesystem::path& path, const ShardResult& result) {
  std::ofstream file(path, std::ios::binary);
  write_record(file, result.record);
  nlohmann::json::to_cbor({{"fingerprint", result.plan_fingerprint},
                           {"counters", result.counters},
                           {"histograms", result.histograms},
                           {"metrics", result.metrics},
                           {"server_samples", result.server_samples},
                           {"threads", result.threads},
                           {"clock_holds", result.clock_holds},
                           {"banned", result.banned_node_ids},
                           {"demoted", result.demoted_node_ids}},
                          file);
  if (!file.flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

ShardResult read_shard_result(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  try {
    ShardResult result{.record = read_record(file, path)};
    const auto document = nlohmann::json::from_cbor(file);
    document.at("fingerprint").get_to(result.plan_fingerprint);
    document.at("counters").get_to(result.counters);
    document.at("histograms").get_to(result.histograms);
    document.at("metrics").get_to(result.metrics);
    document.at("server_samples").get_to(result.server_samples);
    document.at("threads").get_to(result.threads);
    document.at("clock_holds").get_to(result.clock_holds);
    document.at("banned").get_to(result.banned_node_ids);
    document.at("demoted").get_to(result.demoted_node_ids);
    return result;
  } catch (const nlohmann::json::exception& error) {
    throw std::invalid_argument(fmt::format("{} is malformed: {}", path.string(), error.what()));
  }
}

}  // namespace fogrelay::harness
