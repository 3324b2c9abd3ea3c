#include "apps/sessions/session_store.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/iterator/counting_iterator.hpp>
#include <nlohmann/json.hpp>
#include <regex>

#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/text_file.h"

namespace fogrelay::sessions {
namespace {

constexpr std::size_t max_record_count_per_minute = 250'000;
// In one minute: four for each player of the largest max_streams_per_account.
constexpr std::size_t max_record_count_per_viewer = 400;
// Bounds the disk traffic for the current minute: a full site's is stored every 5 s.
constexpr std::size_t snapshot_record_count_per_second = 8000;
constexpr std::size_t max_table_count = 4;                     // While the disk stalls.
constexpr std::size_t max_unwritten_record_count = 2'000'000;  // While writes fail.
// A machine may run with a wrong date until NTP steps its clock. Files therefore expire only by a
// clock that has run for this long without a step of this size.
constexpr Minute clock_check_minute_count = 60;

// Returns nullopt for an entry that the store has not written, such as lost+found.
std::optional<Minute> parse_file_minute(const std::filesystem::directory_entry& entry) {
  static const std::regex name_pattern{R"(\d{10}\.v[12])"};
  const std::string name = entry.path().filename();
  if (!std::regex_match(name, name_pattern) || !entry.is_regular_file()) return std::nullopt;
  return std::stoll(name);
}

// Appends the records of the file whose viewer ids are in [first_id, last_id].
void read_records(const std::filesystem::path& path, std::uint64_t first_id, std::uint64_t last_id,
                  std::vector<SessionRecord>& records) {
  if (!std::filesystem::exists(path)) return;
  const std::string operation = "cannot read " + path.string();
  const posix::FileDescriptor file{
      posix::check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation)};
  const std::size_t size = path.extension() == ".v1" ? v1_record_size : sizeof(SessionRecord);
  const auto read_record = [&](off_t index) {
    SessionRecord record;
    posix::check_system_call(
        pread(file.get_value(), &record, size, index * static_cast<off_t>(size)), operation);
    return record;
  };
  const auto count = static_cast<off_t>(std::filesystem::file_size(path) / size);
  using Index = boost::counting_iterator<off_t>;
  for (off_t index = *std::partition_point(
           Index{0}, Index{count},
           [&](off_t middle) { return read_record(middle).viewer_id < first_id; });
       index < count; ++index) {
    const SessionRecord record = read_record(index);
    if (record.viewer_id > last_id) return;
    records.push_back(record);
  }
}

}  // namespace

void SessionStore::record_sample(Duration wall_time, const edge::PlayerSample& sample) {
  // A player reports to its home edge, and waits at several edges, of which one records the wait.
  // The others record only the counts that the player has sent to no edge before.
  const PlayerUpdate& update = sample.update;
  const bool has_counts = update.played_count > 0 || update.skipped_count > 0;
  if (limits_.retention == 0us || !update.is_home ||
      (update.is_leaving && update.totals == PlaybackTotals{}) ||
      // An admitted player's last update follows the end of its match.
      (sample.is_refused && (update.session_age > 0us || !has_counts)) ||
      (update.is_queued_elsewhere && !sample.status.is_admitted && !has_counts)) {
    return;
  }
  const auto second = static_cast<std::uint8_t>(wall_time % 1min / 1s);
  const std::lock_guard lock{table_mutex_};
  if (SessionRecord* record = find_or_add_record(wall_time / 1min, start_record(sample, second))) {
    add_sample(*record, sample, second);
  }
}

void SessionStore::record_denial(Duration wall_time, std::uint64_t viewer_id, DenialCause cause) {
  if (limits_.retention == 0us) return;
  const auto second = static_cast<std::uint8_t>(wall_time % 1min / 1s);
  const SessionRecord initial = start_denial_record(viewer_id, cause, second);
  const std::lock_guard lock{table_mutex_};
  if (SessionRecord* record = find_or_add_record(wall_time / 1min, initial)) {
    record->last_second = second;
  }
}

SessionRecord* SessionStore::find_or_add_record(Minute minute, const SessionRecord& initial) {
  if (tables_.size() > max_table_count) {
    dropped_count_ += tables_.extract(tables_.begin()).mapped().entries.size();
  }
  MinuteTable& table = tables_[minute];
  table.has_changed = true;
  const std::uint32_t last_index = table.get_last_index(initial.viewer_id);
  SessionRecord* latest = nullptr;
  std::size_t record_count = 0;
  for (std::uint32_t index = last_index; index != no_index; ++record_count) {
    Entry& entry = table.entries[index];
    if (latest == nullptr && entry.record.player_id == initial.player_id) {
      latest = &entry.record;
      if (is_same_session(*latest, initial)) return latest;
    }
    index = entry.previous_index;
  }
  if (table.entries.size() >= max_record_count_per_minute ||
      record_count >= max_record_count_per_viewer) {
    ++dropped_count_;
    if (last_index != no_index) mark_omissions(table.entries[last_index].record);
    return nullptr;
  }
  table.last_indices[initial.viewer_id] = static_cast<std::uint32_t>(table.entries.size());
  return &table.entries.emplace_back(Entry{initial, last_index}).record;
}

void SessionStore::write_records(Duration wall_time) {
  const Minute minute = wall_time / 1min;
  const std::lock_guard file_lock{file_mutex_};
  const std::size_t record_count = collect_ended_tables(minute);
  const std::optional<Minute> previous_minute = std::exchange(written_minute_, minute);
  if (!previous_minute || std::abs(minute - *previous_minute) > clock_check_minute_count) {
    clock_start_minute_ = minute;
  }
  if (previous_minute != minute) remove_old_files(minute, record_count * sizeof(SessionRecord));
  for (; !ended_tables_.empty(); ended_tables_.pop_front()) {
    const auto& [ended_minute, table] = ended_tables_.front();
    write_minute(ended_minute, table.list_records());
    if (snapshot_ && snapshot_->minute == ended_minute) snapshot_.reset();
  }
  write_snapshot(wall_time);
}

void SessionStore::write_snapshot(Duration wall_time) {
  const Minute minute = wall_time / 1min;
  std::unique_lock lock{table_mutex_};
  const auto entry = tables_.find(minute);
  if (entry == tables_.end() || !entry->second.has_changed) return;
  const Duration interval = 1s * (entry->second.entries.size() / snapshot_record_count_per_second);
  if (std::chrono::abs(wall_time - snapshot_time_) < interval) return;
  entry->second.has_changed = false;
  const std::vector<SessionRecord> records = entry->second.list_records();
  lock.unlock();
  try {
    if (!snapshot_ || snapshot_->minute != minute)
      snapshot_ = {minute, read_earlier_records(minute, 0, UINT64_MAX)};
    write_minute(minute, records);
  } catch (const std::exception&) {
    lock.lock();
    if (const auto table = tables_.find(minute); table != tables_.end())
      table->second.has_changed = true;
    throw;
  }
  snapshot_time_ = wall_time;
}

std::vector<SessionRecord> SessionStore::read_earlier_records(Minute minute, std::uint64_t first_id,
                                                              std::uint64_t last_id) const {
  std::vector<SessionRecord> records;
  if (snapshot_ && snapshot_->minute == minute) {
    std::ranges::copy_if(snapshot_->earlier_records, std::back_inserter(records),
                         [&](const SessionRecord& record) {
                           return record.viewer_id >= first_id && record.viewer_id <= last_id;
                         });
  } else {
    read_records(get_path(minute), first_id, last_id, records);
  }
  return records;
}

std::vector<SessionRecord> SessionStore::MinuteTable::list_records() const {
  std::vector<SessionRecord> records(entries.size());
  std::ranges::transform(entries, records.begin(), &Entry::record);
  return records;
}

std::size_t SessionStore::collect_ended_tables(Minute minute) {
  std::unique_lock lock{table_mutex_};
  std::map<Minute, MinuteTable> tables = std::exchange(tables_, {});
  tables_.insert(tables.extract(minute));
  lock.unlock();
  std::ranges::move(tables, std::back_inserter(ended_tables_));
  std::size_t record_count = 0;
  for (const auto& entry : ended_tables_) record_count += entry.second.entries.size();
  for (; record_count > max_unwritten_record_count; ended_tables_.pop_front()) {
    record_count -= ended_tables_.front().second.entries.size();
    dropped_count_ += ended_tables_.front().second.entries.size();
  }
  return record_count;
}

void SessionStore::MinuteTable::copy_records(std::uint64_t viewer_id,
                                             std::vector<SessionRecord>& records) const {
  const std::ptrdiff_t earlier_count = std::ssize(records);
  for (std::uint32_t index = get_last_index(viewer_id); index != no_index;
       index = entries[index].previous_index) {
    records.insert(records.begin() + earlier_count, entries[index].record);
  }
}

nlohmann::json SessionStore::find_records(std::uint64_t viewer_id, Minute first_minute,
                                          Minute last_minute) {
  if (first_minute < 0 || last_minute < first_minute || last_minute > INT32_MAX ||
      last_minute - first_minute >= max_query_minute_count) {
    throw std::invalid_argument(
        fmt::format("expected a range of 1 to {} minutes", max_query_minute_count));
  }
  nlohmann::json descriptions = nlohmann::json::array();
  const std::lock_guard file_lock{file_mutex_};
  for (Minute minute = first_minute; minute <= last_minute; ++minute) {
    std::vector<SessionRecord> records;
    read_records(get_path(minute, 1), viewer_id, viewer_id, records);
    std::ranges::copy(read_earlier_records(minute, viewer_id, viewer_id),
                      std::back_inserter(records));
    for (const auto& [ended_minute, table] : ended_tables_) {
      if (ended_minute == minute) table.copy_records(viewer_id, records);
    }
    if (const std::lock_guard lock{table_mutex_}; tables_.contains(minute)) {
      tables_[minute].copy_records(viewer_id, records);
    }
    for (const SessionRecord& record : records) {
      descriptions.push_back(describe_record(minute, record));
    }
  }
  return descriptions;
}

std::filesystem::path SessionStore::get_path(Minute minute, int version) const {
  return directory_ / fmt::format("{:010}.v{}", minute, version);
}

void SessionStore::write_minute(Minute minute,
                                const std::vector<SessionRecord>& new_records) const {
  std::vector<SessionRecord> records = read_earlier_records(minute, 0, UINT64_MAX);
  records.insert(records.end(), new_records.begin(), new_records.end());
  std::ranges::stable_sort(records, {}, &SessionRecord::viewer_id);
  std::filesystem::create_directories(directory_);
  posix::write_text_file(
      get_path(minute),
      {reinterpret_cast<const char*>(records.data()), records.size() * sizeof(SessionRecord)},
      posix::FileAccess::owner_only);
}

void SessionStore::remove_old_files(Minute minute, std::uintmax_t reserved_size) const {
  if (!std::filesystem::exists(directory_)) return;
  std::map<Minute, std::uintmax_t, std::greater<>> file_sizes;
  for (const auto& entry : std::filesystem::directory_iterator{directory_}) {
    if (const std::optional<Minute> file_minute = parse_file_minute(entry))
      file_sizes[*file_minute] += entry.file_size();
  }
  const Minute retention = limits_.retention / 1min;
  const Minute clock_age = minute - clock_start_minute_;
  std::uintmax_t total_size = reserved_size;
  for (const auto& [file_minute, size] : file_sizes) {
    // A file of a later minute was written under a wrong clock, before clock_start_minute_.
    const bool has_expired = file_minute > minute ? clock_age > retention
                                                  : minute - file_minute > retention &&
                                                        clock_age >= clock_check_minute_count;
    total_size += has_expired ? 0 : size;
    if (retention == 0 || has_expired || total_size > limits_.max_total_size) {
      for (const int version : {1, 2}) std::filesystem::remove(get_path(file_minute, version));
    }
  }
}

}  // namespace fogrelay::sessions
