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

std::string get_result_file_name(std::uint32_t shard_index) {
  return fmt::format("shard-{}.cbor", shard_index);
}

void write_shard_result(const std::filesystem::path& path, const ShardResult& result) {
  std::ofstream file(path, std::ios::binary);
  nlohmann::json::to_cbor({{"record", nlohmann::json::binary(result.record)},
                           {"fingerprint", result.plan_fingerprint},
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
    const auto document = nlohmann::json::from_cbor(file);
    ShardResult result{.record = document.at("record").get_binary()};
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
