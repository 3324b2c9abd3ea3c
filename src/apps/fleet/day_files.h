// The files of delivered bytes in one directory. Each is named "DAY.PROCESS.json" or
// "DAY.MATCH.PROCESS.json".
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "base/units.h"

namespace fogrelay::fleet {

inline constexpr std::size_t day_text_size = 10;
inline constexpr std::size_t max_day_file_size = 64 << 20;
inline constexpr std::size_t retained_day_count = 400;  // Of those with deliveries.

// Bytes by the sender's id and ISP. The id is that of a fog node, or of an edge's site.
using DeliveryTotals = std::map<std::pair<std::uint64_t, std::string>, std::uint64_t>;

// A JSON array of [id, ISP, bytes], which is the content of a day file.
[[nodiscard]] std::string format_totals(const DeliveryTotals& totals);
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

// Throws std::exception if `content` is not that of a day file.
[[nodiscard]] DeliveryTotals parse_totals(const std::string& content);
// Returns nullopt if the file is absent or damaged.
[[nodiscard]] std::optional<DeliveryTotals> read_totals(const std::filesystem::path& path);
// A later version of a file lowers no row, so another site cannot erase credit.
[[nodiscard]] bool is_later_version(const DeliveryTotals& totals,
                                    const DeliveryTotals& earlier_totals);

}  // namespace fogrelay::fleet
