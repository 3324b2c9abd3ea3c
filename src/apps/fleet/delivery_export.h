// Sums a period's delivery files of all servers, each file once. See journal/delivery-files.md.
#pragma once

#include <set>

#include "apps/fleet/copy_store.h"
#include "apps/fleet/delivery_store.h"
#include "apps/fleet/history_times.h"

namespace fogrelay::fleet {

// At a server. `query` has "period", and optionally "match", and "paths", which is a list of lines.
// Returns {"files", "totals"}: the period's files and copies, and the sum of the server's own
// files. With "paths", it is the sum of those. If `is_by_match`, the name of each match takes the
// place of the ISP. Throws std::exception.
[[nodiscard]] nlohmann::json answer_delivery_query(DeliveryStore& store, CopyStore& copies,
                                                   const std::map<std::string, std::string>& query,
                                                   bool is_by_match);

// At the operator: selects the newest version of each file among the answers of one role's servers.
class DeliveryExport {
 public:
  // Files that one of `excluded_site_ids` has written or passed on do not count.
  explicit DeliveryExport(std::set<std::uint32_t> excluded_site_ids = {})
      : excluded_site_ids_(std::move(excluded_site_ids)) {}

  // `answer` is that of answer_delivery_query, optionally with "copy_times" from CopyTimes and
  // "history_times_s" from HistoryTimes. Throws std::exception, with no effect, if it is not.
  void add_answer(std::uint32_t site_id, const nlohmann::json& answer);
  // Returns the answer of the site's server to the same query with these "paths", or nullopt.
  using PathReader =
      std::function<std::optional<nlohmann::json>(std::uint32_t site_id, const std::string& paths)>;
  [[nodiscard]] DeliveryTotals sum_files(const PathReader& read_paths) const;
  // One sentence for each file whose bytes the sum lacks, in whole or in part. If the files are
  // those of schedulers, it `has_receipts`, and also lists each file whose bytes may count twice.
  [[nodiscard]] std::vector<std::string> list_gaps(bool has_receipts = true) const;
  // One sentence for each site that was removed in or after `period`, either without a complete
  // copy of that period, or together with the holder of its copy if no answer has a file of it.
  // The times are seconds since the Unix epoch.
  [[nodiscard]] std::vector<std::string> list_lost_sites(
      const std::map<std::uint32_t, std::int64_t>& removal_times_s,
      const std::string& period) const;
  // One sentence for each site that has lost files of `period` together with their copy.
  // `witnessed_times_s` has the earliest history time that each site has told an origin.
  [[nodiscard]] std::vector<std::string> list_lost_disks(const SiteTimes& witnessed_times_s,
                                                         const std::string& period) const;

 private:
  struct Candidate {
    std::uint32_t holder_site_id = 0;
    std::uint32_t writer_site_id = 0;
    std::string path;
    FileVersion version;
    bool is_original = false;  // In its writer's own directory.
  };
  struct Server {
    std::set<std::string> own_paths;
    DeliveryTotals totals;                     // Of own_paths.
    std::optional<std::int64_t> start_time_s;  // These two are those of CopyTimes.
    std::map<std::uint32_t, std::int64_t> copy_times_s;
    SiteTimes history_times_s;
  };

  // True if the site's last files of `period` may have had no copy at its removal.
  [[nodiscard]] bool lacks_copy(std::uint32_t site_id, const Server& holder,
                                std::int64_t removal_time_s, const std::string& period) const;

  std::set<std::uint32_t> excluded_site_ids_;
  std::map<std::uint32_t, Server> servers_;
  std::map<std::string, Candidate> selection_;  // By file name.
  std::map<std::string, std::pair<std::uint32_t, std::string>>
      damaged_files_;  // The holder and the path, by name.
};

}  // namespace fogrelay::fleet
