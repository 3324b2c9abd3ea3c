#include "apps/fleet/delivery_export.h"

#include <fmt/format.h>

#include <sstream>

#include "apps/fleet/copy_times.h"
#include "base/map_lookup.h"
#include "base/printable_text.h"
#include "drivers/posix/time_text.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t max_paths_size = 32 << 10;  // Of one query.

// A site adopts the copies of its removed neighbor, and the next site copies them, within this
// time.
constexpr std::int64_t adoption_duration_s = 120;
constexpr std::int64_t clock_tolerance_s = 5;

std::string get_file_match(const std::string& name) {
  const std::string key = std::filesystem::path{name}.stem().stem();
  return key.substr(std::min(key.size(), day_text_size + 1));
}

}  // namespace

nlohmann::json answer_delivery_query(DeliveryStore& store, CopyStore& copies,
                                     const std::map<std::string, std::string>& query,
                                     bool is_by_match) {
  const std::string* period = find_value(query, "period");
  const std::string* match = find_value(query, "match");
  validate_period(period != nullptr ? *period : "");
  std::optional<std::set<std::string>> paths;
  if (const std::string* lines = find_value(query, "paths")) {
    paths.emplace();
    std::istringstream stream{*lines};
    for (std::string path; std::getline(stream, path);) paths->insert(path);
  }
  nlohmann::json entries = nlohmann::json::array();
  DeliveryTotals totals;
  const auto add_file = [&](std::optional<std::uint32_t> owner_id, const std::string& name,
                            DayFile* file) {
    const std::string file_match = get_file_match(name);
    if (match != nullptr && *match != file_match) return;
    const std::string path = owner_id ? fmt::format("copies/{}/{}", *owner_id, name) : name;
    nlohmann::json& entry = entries.emplace_back(nlohmann::json{{"path", path}});
    if (file == nullptr) return;
    if (owner_id) file->add_site(*owner_id);
    entry["sites"] = file->site_ids;
    entry["version"] = get_version(*file);
    if (paths ? paths->erase(path) == 0 : owner_id.has_value()) return;
    for (const auto& [sender, byte_count] : file->totals)
      totals[is_by_match ? DeliveryTotals::key_type{0, file_match} : sender] += byte_count;
  };
  // An adoption moves a file from the copies to the store, so this order misses none.
  for (const std::uint32_t site_id : copies.list_sites())
    copies.read_files(site_id, query.at("period"), std::bind_front(add_file, site_id));
  store.read_files(query.at("period"), std::bind_front(add_file, std::nullopt));
  if (paths && !paths->empty()) {
    throw std::runtime_error(
        fmt::format("deliveries/{} has just been moved or damaged; repeat the export",
                    make_printable(*paths->begin())));
  }
  return {{"files", std::move(entries)}, {"totals", format_totals(totals)}};
}

void DeliveryExport::add_answer(std::uint32_t site_id, const nlohmann::json& answer) {
  if (!answer.is_object()) throw std::runtime_error("it runs release 0.4.0 or earlier; upgrade it");
  if (excluded_site_ids_.contains(site_id)) return;
  Server server;
  add_totals(server.totals, answer.at("totals"));
  if (answer.contains("copy_times")) {
    StoredCopyTimes times = parse_copy_times(answer["copy_times"]);
    server.start_time_s = times.start_time_s;
    server.copy_times_s = std::move(times.times_s);
  }
  server.history_times_s = answer.value("history_times_s", SiteTimes{});
  std::vector<std::pair<std::string, Candidate>> candidates;
  std::map<std::string, std::pair<std::uint32_t, std::string>> damaged_files;
  for (const nlohmann::json& entry : answer.at("files")) {
    const std::string path = entry.at("path");
    const std::string name = std::filesystem::path{path}.filename();
    if (!entry.contains("version")) {
      damaged_files[name] = {site_id, path};
      continue;
    }
    if (path == name) server.own_paths.insert(path);
    const std::vector<std::uint32_t> site_ids = entry.at("sites");
    if (std::ranges::any_of(site_ids,
                            [&](std::uint32_t id) { return excluded_site_ids_.contains(id); }))
      continue;
    const std::uint32_t writer_id = site_ids.empty() ? site_id : site_ids.front();
    candidates.emplace_back(name,
                            Candidate{site_id, writer_id, path, entry["version"].get<FileVersion>(),
                                      path == name && writer_id == site_id});
  }
  servers_[site_id] = std::move(server);
  damaged_files_.merge(damaged_files);
  // Among equal versions, own files need no second query.
  const auto get_rank = [](const std::string& name, const Candidate& candidate) {
    return std::pair{candidate.is_original, candidate.path == name};
  };
  const auto is_growing = [](const Candidate& candidate) {
    return candidate.is_original && candidate.version.state == FileState::open;
  };
  for (const auto& [name, candidate] : candidates) {
    Candidate& selected = selection_.try_emplace(name, candidate).first->second;
    // A file that still grows can have a newer copy, if that was listed later.
    if (is_growing(selected)) continue;
    if (is_growing(candidate) || candidate.version.is_newer_than(selected.version) ||
        (!selected.version.is_newer_than(candidate.version) &&
         get_rank(name, candidate) > get_rank(name, selected))) {
      selected = candidate;
    }
  }
}

DeliveryTotals DeliveryExport::sum_files(const PathReader& read_paths) const {
  std::map<std::uint32_t, std::set<std::string>> site_paths;
  for (const auto& [name, selected] : selection_)
    site_paths[selected.holder_site_id].insert(selected.path);
  DeliveryTotals totals;
  for (const auto& [site_id, paths] : site_paths) {
    if (const Server& server = servers_.at(site_id); paths == server.own_paths) {
      for (const auto& [sender, byte_count] : server.totals) totals[sender] += byte_count;
      continue;
    }
    for (auto path = paths.begin(); path != paths.end();) {
      std::string lines;
      for (; path != paths.end() && lines.size() < max_paths_size; ++path) lines += *path + '\n';
      if (const std::optional<nlohmann::json> answer = read_paths(site_id, lines))
        add_totals(totals, answer->at("totals"));
    }
  }
  return totals;
}

std::vector<std::string> DeliveryExport::list_gaps(bool has_receipts) const {
  std::vector<std::string> gaps;
  for (const auto& [name, location] : damaged_files_) {
    const Candidate* selected = find_value(selection_, name);
    if (selected != nullptr &&
        (selected->is_original || selected->version.state != FileState::open))
      continue;
    gaps.push_back(fmt::format("deliveries/{} at site {} is damaged, and has no complete copy",
                               make_printable(location.second), location.first));
  }
  for (const auto& [name, selected] : selection_) {
    if (selected.version.state != FileState::open || selected.is_original) continue;
    if (!servers_.contains(selected.writer_site_id)) {
      gaps.push_back(
          fmt::format("site {} has stopped during deliveries, so {} lacks its last seconds",
                      selected.writer_site_id, make_printable(name)));
    } else if (has_receipts &&
               !selected.path.starts_with(fmt::format("copies/{}/", selected.writer_site_id))) {
      gaps.push_back(fmt::format(
          "site {} has continued without deliveries/{} at site {}, so its last receipts may count "
          "twice",
          selected.writer_site_id, make_printable(selected.path), selected.holder_site_id));
    }
  }
  return gaps;
}

bool DeliveryExport::lacks_copy(std::uint32_t site_id, const Server& holder,
                                std::int64_t removal_time_s, const std::string& period) const {
  // A disk from after the removal has no record of it.
  if (!holder.start_time_s || *holder.start_time_s > removal_time_s) return false;
  std::int64_t copy_time_s = 0;
  for (const auto& [id, server] : servers_) {
    if (const std::int64_t* time_s = find_value(server.copy_times_s, site_id))
      copy_time_s = std::max(copy_time_s, *time_s);
  }
  return copy_time_s < removal_time_s - clock_tolerance_s &&
         format_day(copy_time_s * 1s).substr(0, period.size()) <= period;
}

std::vector<std::string> DeliveryExport::list_lost_sites(
    const std::map<std::uint32_t, std::int64_t>& removal_times_s, const std::string& period) const {
  std::set<std::uint32_t> accounted_ids;
  for (const auto& [name, selected] : selection_) accounted_ids.insert(selected.writer_site_id);
  std::vector<std::string> gaps;
  for (const auto& [site_id, time_s] : removal_times_s) {
    if (excluded_site_ids_.contains(site_id) || servers_.contains(site_id) ||
        format_day(time_s * 1s) < period)
      continue;
    std::set<std::uint32_t> site_ids;  // At the removal.
    for (const auto& [id, server] : servers_) site_ids.insert(id);
    for (const auto& [id, other_time_s] : removal_times_s) {
      if (other_time_s >= time_s) site_ids.insert(id);
    }
    const auto next = site_ids.upper_bound(site_id);
    const std::uint32_t holder_id = next != site_ids.end() ? *next : *site_ids.begin();
    if (const Server* holder = find_value(servers_, holder_id)) {
      if (lacks_copy(site_id, *holder, time_s, period)) {
        gaps.push_back(
            fmt::format("site {} was removed while site {} had no confirmed copy of all "
                        "its files; add it again, and drain it",
                        site_id, holder_id));
      }
      continue;
    }
    if (accounted_ids.contains(site_id) ||
        removal_times_s.at(holder_id) > time_s + adoption_duration_s)
      continue;
    gaps.push_back(
        fmt::format("site {0} was removed together with site {1}, which had its copy; add either "
                    "site again, or "
                    "pass --exclude-site {0}",
                    site_id, holder_id));
  }
  return gaps;
}

std::vector<std::string> DeliveryExport::list_lost_disks(const SiteTimes& witnessed_times_s,
                                                         const std::string& period) const {
  std::vector<std::string> gaps;
  for (const auto& [site_id, witnessed_time_s] : witnessed_times_s) {
    const Server* owner = find_value(servers_, site_id);
    if (owner == nullptr || !owner->history_times_s.contains(site_id)) continue;
    std::int64_t time_s = INT64_MAX;
    for (const auto& [id, server] : servers_) {
      if (const std::int64_t* held_time_s = find_value(server.history_times_s, site_id))
        time_s = std::min(time_s, *held_time_s);
    }
    if (time_s <= witnessed_time_s || format_day(time_s * 1s) < period) continue;
    gaps.push_back(fmt::format("site {} has lost its files from before {}, and they have no copy",
                               site_id, posix::format_utc_time(time_s * 1s)));
  }
  return gaps;
}

}  // namespace fogrelay::fleet
