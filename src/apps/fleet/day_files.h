// The files of delivered bytes in one directory. Each is named "DAY.PROCESS.json" or
// "DAY.MATCH.PROCESS.json".
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace fogrelay::fleet {

inline constexpr std::size_t day_text_size = 10;
inline constexpr std::size_t max_day_file_size = 64 << 20;
inline constexpr std::size_t retained_day_count = 400;  // Of those with deliveries.

// Bytes by the sender's id and ISP. The id is that of a fog node, or of an edge's site.
using DeliveryTotals = std::map<std::pair<std::uint64_t, std::string>, std::uint64_t>;

enum class FileState : std::uint8_t {
  open,  // Deliveries were in progress, so its writer may have had further bytes.
  closed,
  frozen,  // Restored to a new disk. Fog nodes have repeated the receipts of any larger version.
};

struct DayFile {
  DeliveryTotals totals;
  // The writer's site, and then each site that has passed the file on. Empty in a file of 0.4.0.
  std::vector<std::uint32_t> site_ids;
  FileState state = FileState::closed;
  std::uint64_t mac = 0;  // From compute_file_mac.

  void add_site(std::uint32_t site_id);
};

struct FileVersion {
  std::uint64_t byte_count = 0;
  FileState state = FileState::closed;
  std::uint64_t mac = 0;

  bool operator==(const FileVersion&) const = default;
  [[nodiscard]] bool is_newer_than(const FileVersion& other) const;
};
using FileVersions = std::map<std::string, FileVersion>;  // By file name.

[[nodiscard]] FileVersion get_version(const DayFile& file);
void to_json(nlohmann::json& json, const FileVersion& version);
void from_json(const nlohmann::json& json, FileVersion& version);

// A JSON array of [id, ISP, bytes].
[[nodiscard]] nlohmann::json format_totals(const DeliveryTotals& totals);
// Adds such an array to `totals`. Throws nlohmann::json::exception, with no effect.
void add_totals(DeliveryTotals& totals, const nlohmann::json& rows);

// Such as "2027-01-08". `wall_time` is the time since the Unix epoch.
[[nodiscard]] std::string format_day(Duration wall_time);
[[nodiscard]] bool is_day_file_name(const std::string& name);
// In no particular order. Empty if `directory` does not exist.
[[nodiscard]] std::vector<std::filesystem::directory_entry> list_day_files(
    const std::filesystem::path& directory);
// Keeps the latest retained_day_count days. It compares no dates, so a wrong clock deletes nothing.
void remove_expired_files(const std::filesystem::path& directory);

// The rows of format_totals, and a last row without bytes that has the other members and a
// checksum.
[[nodiscard]] nlohmann::json format_day_file(const DayFile& file);
// Throws std::exception if `rows` is malformed, or if its checksum is wrong. Files of 0.4.0 and
// earlier have none.
[[nodiscard]] DayFile parse_day_file(nlohmann::json rows);
// Shows that the server with `key` has stored `file` as `name`.
[[nodiscard]] std::uint64_t compute_file_mac(const Key128& key, const std::string& name,
                                             const DayFile& file);
// False if `file` is older than `earlier_file` or lowers a row, so another site cannot erase
// credit.
[[nodiscard]] bool can_replace_file(const DayFile& file, const DayFile& earlier_file);
// Replaces invalid UTF-8.
[[nodiscard]] std::string dump_json(const nlohmann::json& json);

}  // namespace fogrelay::fleet
