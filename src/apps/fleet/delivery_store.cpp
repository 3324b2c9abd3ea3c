#include "apps/fleet/delivery_store.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/printable_text.h"
#include "base/random.h"
#include "control/json_parser.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t month_text_size = 7;
constexpr std::string_view identity_name = "identity";
constexpr std::uintmax_t reserve_size = 4 << 20;  // A full site's checkpoint has about 1 MB.

std::string make_file_key(const std::string& day, const std::string& match) {
  return match.empty() ? day : day + '.' + match;
}

}  // namespace

void validate_period(const std::string& period) {
  const std::string day = period.size() == month_text_size ? period + "-01" : period;
  std::tm date{};
  if (strptime(day.c_str(), "%F", &date) == nullptr ||
      format_day(std::chrono::seconds{timegm(&date)}) != day) {
    throw std::invalid_argument(fmt::format(
        "period \"{}\" is invalid: expected a month or a day, such as 2027-01 or 2027-01-08",
        make_printable(period)));
  }
}

DeliveryStore::DeliveryStore(StoreConfig config)
    : config_(std::move(config)), reserve_(config_.directory.string() + "-reserve", reserve_size) {
  read_identity();
  recover_checkpoint();
  thread_ = std::jthread{std::bind_front(&DeliveryStore::run_writer, this)};
}

void DeliveryStore::read_identity() {
  key_ = truncate_key(generate_system_seed());
  const std::filesystem::path path = config_.directory / identity_name;
  try {
    if (!std::filesystem::exists(path)) return;
    const nlohmann::json identity = parse_json(posix::read_text_file(path, max_day_file_size));
    if (identity.at("site_id") != config_.site_id) {
      spdlog::warn("{} was the directory of site {}; its files still count once",
                   config_.directory.string(), identity["site_id"].dump());
      return;
    }
    identity.at("key").get_to(key_);
    is_new_ = identity.at("is_new").get<bool>();
    is_identity_stored_ = true;
  } catch (const std::exception& error) {
    spdlog::error("cannot read {}: {}; replacing it", path.string(), error.what());
  }
}

void DeliveryStore::write_identity() {
  if (is_identity_stored_) return;
  std::filesystem::create_directories(config_.directory);
  posix::write_text_file(
      config_.directory / identity_name,
      dump_json({{"site_id", config_.site_id}, {"key", key_}, {"is_new", is_new_.load()}}),
      posix::FileAccess::owner_only);
  is_identity_stored_ = true;
}

void DeliveryStore::recover_checkpoint() {
  try {
    DirectorySnapshot checkpoint = directory_.read_checkpoint();
    for (auto& [name, file] : checkpoint.changed_files) {
      if (file.site_ids.empty()) file.add_site(config_.site_id);
      file.mac = compute_file_mac(key_, name, file);
      has_open_files_ = true;
      files_[name] = {.name = name, .file = std::move(file), .revision = ++revision_};
    }
    if (checkpoint.state.is_null()) return;
    is_checkpoint_stored_ = false;
    // A checkpoint of 0.4.0 has no MAC.
    if (checkpoint.state.contains("mac") && !has_valid_mac(checkpoint.state))
      throw std::runtime_error("it is damaged, or of another site");
    recovered_state_ = state_ = std::move(checkpoint.state);
  } catch (const std::exception& error) {
    spdlog::warn("ignoring the checkpoint in {}: {}", config_.directory.string(), error.what());
  }
}

bool DeliveryStore::has_valid_mac(nlohmann::json state) const {
  if (!state.contains("mac")) return false;
  const nlohmann::json mac = state["mac"];
  state.erase("mac");
  return mac.is_number_unsigned() && mac == compute_short_mac(key_, to_byte_view(dump_json(state)));
}

bool DeliveryStore::trusts_state(const nlohmann::json& state) const {
  return is_new_ || has_valid_mac(state);
}

void DeliveryStore::add_bytes(const std::string& day, std::uint64_t id, const std::string& isp_name,
                              std::uint64_t byte_count, const std::string& match) {
  if (byte_count == 0) return;
  const std::scoped_lock lock{pending_mutex_};
  pending_totals_[make_file_key(day, match)][{id, isp_name}] += byte_count;
  has_open_files_ = true;
}

void DeliveryStore::add_batch(const std::string& day,
                              const std::map<std::string, DeliveryTotals>& totals,
                              Checkpoint checkpoint) {
  const std::scoped_lock lock{pending_mutex_};
  for (const auto& [match, match_totals] : totals) {
    DeliveryTotals& pending = pending_totals_[make_file_key(day, match)];
    for (const auto& [sender, byte_count] : match_totals) pending[sender] += byte_count;
    has_open_files_ = true;
  }
  pending_checkpoint_ = std::move(checkpoint);
}

void DeliveryStore::close_files() {
  const std::scoped_lock lock{pending_mutex_};
  is_close_pending_ = has_open_files_;
  close_condition_.notify_all();
}

void DeliveryStore::read_files(const std::string& period, const FileVisitor& visit_file) {
  validate_period(period);
  const std::scoped_lock lock{file_mutex_};
  write_files(period);
  directory_.read_files(period, visit_file);
}

std::optional<DayFile> DeliveryStore::read_file(const std::string& name) {
  const std::scoped_lock lock{file_mutex_};
  for (const auto& [key, active] : files_) {
    if (active.name == name) return active.file;
  }
  return directory_.read_file(name);
}

FileVersions DeliveryStore::list_versions() {
  const std::scoped_lock lock{file_mutex_};
  return directory_.list_versions();
}

DeliveryStore::Offer DeliveryStore::make_offer() {
  const std::scoped_lock lock{file_mutex_};
  Offer offer;
  offer.snapshot.state = state_;
  offer.snapshot.versions = directory_.list_versions();
  for (const auto& [key, active] : files_) {
    offer.snapshot.versions[active.name] = get_version(active.file);
    if (active.revision > offer_base_revision_)
      offer.snapshot.changed_files[active.name] = active.file;
  }
  offer.handle_copy = [this, revision = revision_.load(), notify_owner = checkpoint_.handle_copy] {
    copied_revision_ = revision;
    notify_owner();
  };
  offer.snapshot.is_drained = is_drained_;  // It is at least as new as the revision.
  return offer;
}

bool DeliveryStore::restore_file(const std::string& name, DayFile file, bool is_superseded) {
  const std::scoped_lock lock{file_mutex_};
  for (auto& [key, active] : files_) {
    if (active.name != name) continue;
    active.is_stored = false;  // The file in memory is at least as new.
    return true;
  }
  const bool is_damaged =
      std::filesystem::exists(config_.directory / name) && !directory_.read_file(name);
  if (!is_new_ && !is_damaged && file.mac != compute_file_mac(key_, name, file)) return false;
  if (file.site_ids.empty()) file.add_site(config_.site_id);
  const bool is_frozen = is_new_ && config_.freezes_restored_files && !is_superseded;
  if (file.site_ids.front() == config_.site_id && file.state != FileState::frozen)
    file.state = is_frozen ? FileState::frozen : FileState::closed;
  return import_file(name, std::move(file));
}

bool DeliveryStore::adopt_file(const std::string& name, DayFile file, std::uint32_t source_id) {
  const std::scoped_lock lock{file_mutex_};
  const std::optional<DayFile> own_file = directory_.read_file(name);
  if (own_file && !own_file->site_ids.empty() && own_file->site_ids.front() == config_.site_id)
    return false;
  file.add_site(source_id);
  if (file.site_ids.front() == config_.site_id && file.state == FileState::open)
    file.state = FileState::closed;
  return import_file(name, std::move(file));
}

bool DeliveryStore::import_file(const std::string& name, DayFile file) {
  const std::optional<DayFile> own_file = directory_.read_file(name);
  if (own_file && !can_replace_file(file, *own_file)) return false;
  directory_.check_size();
  write_identity();
  file.mac = compute_file_mac(key_, name, file);
  directory_.write_file(name, file);
  invalidate_copy();
  return true;
}

void DeliveryStore::finish_restore() {
  const std::scoped_lock lock{file_mutex_};
  if (is_new_.exchange(false)) is_identity_stored_ = false;
}

void DeliveryStore::run_writer(const std::stop_token& stop_token) {
  flush_files();
  for (bool is_last_write = false; !is_last_write; flush_files()) {
    std::unique_lock lock{pending_mutex_};
    close_condition_.wait_for(lock, stop_token, flush_interval, [&] { return is_close_pending_; });
    is_last_write = stop_token.stop_requested();
  }
  if (has_write_failed_)
    spdlog::error("the delivered bytes since the last write are not on this disk");
}

void DeliveryStore::flush_files() {
  const std::scoped_lock lock{file_mutex_};
  try {
    write_files({});
    has_write_failed_ = false;
  } catch (const std::system_error& error) {
    if (!has_write_failed_.exchange(true))
      spdlog::error("{}; delivered bytes stay in memory", error.what());
  }
}

// Closes the files of earlier processes, and gives those of 0.4.0 a site and a checksum.
void DeliveryStore::update_earlier_files() {
  if (has_updated_earlier_files_) return;
  directory_.read_files({}, [&](const std::string& name, DayFile* file) {
    if (file == nullptr) return;
    if (file->site_ids.empty()) file->add_site(config_.site_id);
    if (file->state == FileState::open && file->site_ids.front() == config_.site_id)
      file->state = FileState::closed;
    const std::uint64_t mac = compute_file_mac(key_, name, *file);
    if (std::exchange(file->mac, mac) != mac) directory_.write_file(name, *file);
  });
  has_updated_earlier_files_ = true;
}

void DeliveryStore::apply_pending_changes() {
  std::unique_lock pending_lock{pending_mutex_};
  const std::map<std::string, DeliveryTotals> pending_totals = std::exchange(pending_totals_, {});
  std::optional<Checkpoint> checkpoint = std::exchange(pending_checkpoint_, {});
  const bool is_closing = std::exchange(is_close_pending_, false);
  pending_lock.unlock();
  if (checkpoint) {
    checkpoint_ = std::move(*checkpoint);
    state_ = checkpoint_.format_state();
    const std::uint64_t mac = compute_short_mac(key_, to_byte_view(dump_json(state_)));
    state_["mac"] = mac;
    is_checkpoint_stored_ = false;
    offer_base_revision_ = copied_revision_;
  }
  const auto now = std::chrono::steady_clock::now();
  for (const auto& [key, totals] : pending_totals) {
    if (!files_.contains(key)) {
      // Several matches of one day may grow at the same time.
      std::erase_if(files_, [day = key.substr(0, day_text_size)](const auto& entry) {
        return entry.second.is_stored && entry.second.file.state != FileState::open &&
               !entry.first.starts_with(day);
      });
      files_[key].name =
          fmt::format("{}.{:016x}.json", key, Random{generate_system_seed()}.generate_integer());
      has_new_file_ = true;
    }
    ActiveFile& active = files_[key];
    active.change_time = now;
    active.file.add_site(config_.site_id);
    active.file.state = FileState::open;
    for (const auto& [sender, byte_count] : totals) active.file.totals[sender] += byte_count;
  }
  bool has_open_files = false;
  for (auto& [key, active] : files_) {
    if (active.file.state != FileState::open) continue;
    if (is_closing || now - active.change_time >= config_.close_delay) {
      active.file.state = FileState::closed;
    } else {
      has_open_files = true;
      if (!pending_totals.contains(key)) continue;
    }
    active.file.mac = compute_file_mac(key_, active.name, active.file);
    active.is_stored = false;
    active.revision = ++revision_;
    offer_base_revision_ = copied_revision_;
  }
  pending_lock.lock();
  has_open_files_ = has_open_files || !pending_totals_.empty();
}

void DeliveryStore::store_changes(const std::map<std::string, DayFile>& changed_files) {
  write_identity();
  update_earlier_files();
  if (is_checkpoint_stored_) {
    for (const auto& [name, file] : changed_files) directory_.write_file(name, file);
  } else {
    directory_.write_checkpoint(state_, changed_files, checkpoint_.handle_sync);
  }
  is_checkpoint_stored_ = true;
}

void DeliveryStore::write_files(const std::string& period) {
  apply_pending_changes();
  std::map<std::string, DayFile> changed_files;
  for (const auto& [key, active] : files_) {
    if (!active.is_stored) changed_files[active.name] = active.file;
  }
  try {
    reserve_.run_write([&] { store_changes(changed_files); });
    for (auto& [key, active] : files_) active.is_stored = true;
    if (std::exchange(has_new_file_, false)) remove_expired_files(config_.directory);
  } catch (const std::system_error&) {
    if (period.empty() || std::ranges::any_of(changed_files, [&](const auto& entry) {
          return entry.first.starts_with(period);
        }))
      throw;
  }
}

}  // namespace fogrelay::fleet
