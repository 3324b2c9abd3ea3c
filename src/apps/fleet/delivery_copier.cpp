#include "apps/fleet/delivery_copier.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/map_lookup.h"
#include "base/random.h"
#include "control/json_parser.h"
#include "drivers/posix/clock.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::fleet {
namespace {

constexpr std::size_t page_size = 1000;
constexpr int attempt_count = 8;  // For one page.
constexpr std::size_t max_queued_request_count = 16;
// Of one site's files. 400 days of four matches on 5,000 fog nodes take about 0.3 GB.
constexpr std::uintmax_t max_directory_size = 4'000'000'000;

// The entries of `remote` that are newer than those of `local`, and within the retention.
auto select_newer_files(std::map<std::string, std::uint64_t> remote,
                        const std::map<std::string, std::uint64_t>& local) {
  // Files of future days would make the true ones expire.
  const std::string last_day = format_day(posix::get_wall_time() + 24h);
  std::erase_if(remote, [&](const auto& entry) {
    return !is_day_file_name(entry.first) || entry.first.substr(0, day_text_size) > last_day;
  });
  std::set<std::string> days;
  for (const auto* versions : {&std::as_const(remote), &local}) {
    for (const auto& [name, version] : *versions) days.insert(name.substr(0, day_text_size));
  }
  while (days.size() > retained_day_count) days.erase(days.begin());
  std::erase_if(remote, [&](const auto& entry) {
    const std::uint64_t* version = find_value(local, entry.first);
    return (version != nullptr && *version >= entry.second) ||
           !days.contains(entry.first.substr(0, day_text_size));
  });
  return remote;
}

}  // namespace

DeliveryCopier::DeliveryCopier(CopierConfig config, std::optional<SiteNeighbors> neighbors)
    : config_(std::move(config)),
      neighbors_(neighbors),
      server_thread_(std::bind_front(&DeliveryCopier::run_server, this)),
      client_thread_(std::bind_front(&DeliveryCopier::run_client, this)) {}

void DeliveryCopier::set_neighbors(std::optional<SiteNeighbors> neighbors) {
  const std::scoped_lock lock{mutex_};
  if (std::exchange(neighbors_, neighbors) != neighbors) condition_.notify_all();
}

void DeliveryCopier::handle_message(const ControlMessage& message) {
  const std::scoped_lock lock{mutex_};
  if (const auto* page = std::get_if<FilePage>(&message)) {
    if (page->nonce == expected_nonce_) page_ = *page;
  } else if (const auto* request = std::get_if<FileRequest>(&message)) {
    const bool is_allowed = request->owner_site_id == config_.site_id
                                ? neighbors_ && request->requester_site_id == neighbors_->next_id
                                : request->requester_site_id == request->owner_site_id;
    if (is_allowed && requests_.size() < max_queued_request_count) requests_.push_back(*request);
  }
  condition_.notify_all();
}

void DeliveryCopier::check_restored(const std::string& period) {
  std::unique_lock lock{mutex_};
  condition_.wait(lock, [&] { return missing_files_ || has_attempted_restore_; });
  if (!missing_files_) {
    throw std::runtime_error(
        "the next site has not answered since this scheduler started, so its delivery files may be "
        "incomplete");
  }
  const auto count = std::ranges::count_if(
      *missing_files_, [&](const auto& entry) { return entry.first.starts_with(period); });
  if (count > 0) {
    throw std::runtime_error(fmt::format(
        "{} delivery files of period {} are not yet restored from the next site", count, period));
  }
}

std::filesystem::path DeliveryCopier::get_directory(std::uint32_t owner_site_id) const {
  return owner_site_id == config_.site_id
             ? config_.directory
             : config_.directory / "copies" / std::to_string(owner_site_id);
}

DeliveryCopier::Versions DeliveryCopier::list_versions(std::uint32_t owner_site_id) {
  const std::scoped_lock lock{cache_mutex_};
  Versions versions;
  for (const auto& entry : list_day_files(get_directory(owner_site_id))) {
    auto& [write_time, version] = version_cache_[entry.path()];
    // The time is read first, so a write during the read is noticed by the next call.
    if (const auto time = entry.last_write_time();
        std::exchange(write_time, time) != time || version == 0) {
      version = 0;
      for (const auto& [sender, byte_count] : read_totals(entry.path()).value_or(DeliveryTotals{}))
        version += byte_count;
    }
    if (version > 0) versions[entry.path().filename()] = version;
  }
  return versions;
}

void DeliveryCopier::run_server(const std::stop_token& stop_token) {
  Snapshot own_snapshot;
  Snapshot copy_snapshot;
  std::unique_lock lock{mutex_};
  while (condition_.wait(lock, stop_token, [&] { return !requests_.empty(); })) {
    const FileRequest request = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    try {
      answer_request(request,
                     request.owner_site_id == config_.site_id ? own_snapshot : copy_snapshot);
    } catch (const std::exception& error) {
      // The requester times out, and reports that.
      spdlog::debug("cannot send a delivery file: {}", error.what());
    }
    lock.lock();
  }
}

void DeliveryCopier::answer_request(const FileRequest& request, Snapshot& snapshot) {
  if (!request.name.empty() && !is_day_file_name(request.name)) return;
  if (request.offset == 0 || request.owner_site_id != snapshot.owner_site_id ||
      request.name != snapshot.name) {
    std::string content =
        request.name.empty()
            ? nlohmann::json(list_versions(request.owner_site_id))
                  .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
            : posix::read_text_file(get_directory(request.owner_site_id) / request.name,
                                    max_day_file_size);
    const std::uint64_t hash = compute_short_mac({}, to_byte_view(content));
    snapshot = {request.owner_site_id, request.name, std::move(content), hash};
  }
  const ByteView rest =
      to_byte_view(snapshot.content)
          .subspan(std::min<std::size_t>(request.offset, snapshot.content.size()));
  const ByteView page = rest.first(std::min(rest.size(), page_size));
  config_.send_message(request.requester_site_id, FilePage{.nonce = request.nonce,
                                                           .content_hash = snapshot.content_hash,
                                                           .bytes = {page.begin(), page.end()},
                                                           .is_last = rest.size() <= page_size});
}

void DeliveryCopier::run_client(const std::stop_token& stop_token) {
  bool has_restore_failed = false;
  // Returns true after a failure, which it logs unless the previous attempt has failed too.
  const auto attempt_pull = [&](std::uint32_t source_id, std::uint32_t owner_id, bool has_failed) {
    try {
      pull_files(stop_token, source_id, owner_id);
      return false;
    } catch (const std::exception& error) {
      if (!has_failed && !stop_token.stop_requested()) {
        spdlog::info("cannot fetch the delivery files of site {} from site {}: {}", owner_id,
                     source_id, error.what());
      }
      return true;
    }
  };
  std::unique_lock lock{mutex_};
  while (!stop_token.stop_requested()) {
    const std::optional<SiteNeighbors> neighbors = neighbors_;
    lock.unlock();
    has_restore_failed =
        neighbors && attempt_pull(neighbors->next_id, config_.site_id, has_restore_failed);
    lock.lock();
    has_attempted_restore_ = true;
    if (!neighbors) missing_files_.emplace();
    condition_.notify_all();
    lock.unlock();
    has_copy_failed_ =
        neighbors && attempt_pull(neighbors->previous_id, neighbors->previous_id, has_copy_failed_);
    lock.lock();
    const Duration delay = has_restore_failed || has_copy_failed_
                               ? attempt_count * config_.retry_interval
                               : config_.copy_interval;
    condition_.wait_for(lock, stop_token, delay, [&] { return neighbors_ != neighbors; });
  }
}

void DeliveryCopier::pull_files(const std::stop_token& stop_token, std::uint32_t source_id,
                                std::uint32_t owner_site_id) {
  FileRequest request{.requester_site_id = config_.site_id, .owner_site_id = owner_site_id};
  Versions remote_versions = parse_json(fetch_file(stop_token, source_id, request));
  Versions files = select_newer_files(std::move(remote_versions), list_versions(owner_site_id));
  const bool is_restore = owner_site_id == config_.site_id;
  if (is_restore) set_missing_files(files);
  if (files.empty()) return;
  const std::filesystem::path directory = get_directory(owner_site_id);
  std::filesystem::create_directories(directory);
  std::uintmax_t directory_size = 0;
  for (const auto& entry : list_day_files(directory)) directory_size += entry.file_size();
  while (!files.empty()) {
    request.name = files.extract(std::prev(files.end())).key();
    const std::string content = fetch_file(stop_token, source_id, request);
    if (directory_size += content.size(); directory_size > max_directory_size) {
      throw std::runtime_error(
          fmt::format("{} would exceed {} bytes", directory.string(), max_directory_size));
    }
    const std::filesystem::path path = directory / request.name;
    if (is_later_version(parse_totals(content), read_totals(path).value_or(DeliveryTotals{}))) {
      posix::write_text_file(path, content, posix::FileAccess::owner_only);
      if (is_restore) spdlog::warn("restored {} from site {}", path.string(), source_id);
    } else {
      spdlog::warn("ignored the version of {} at site {}, which lowers a row", path.string(),
                   source_id);
    }
    if (is_restore) set_missing_files(files);
  }
  if (!is_restore) remove_expired_files(directory);
}

std::string DeliveryCopier::fetch_file(const std::stop_token& stop_token, std::uint32_t source_id,
                                       FileRequest request) {
  std::string content;
  std::optional<std::uint64_t> content_hash;
  while (content.size() <= max_day_file_size) {
    request.offset = static_cast<std::uint32_t>(content.size());
    const FilePage page = fetch_page(stop_token, source_id, request);
    if (std::exchange(content_hash, page.content_hash).value_or(page.content_hash) !=
        page.content_hash) {
      throw std::runtime_error(fmt::format("\"{}\" has changed during the transfer", request.name));
    }
    content += to_string_view(page.bytes);
    if (page.is_last || page.bytes.size() != page_size) return content;
  }
  throw std::runtime_error(fmt::format("\"{}\" exceeds {} bytes", request.name, max_day_file_size));
}

FilePage DeliveryCopier::fetch_page(const std::stop_token& stop_token, std::uint32_t source_id,
                                    FileRequest request) {
  request.nonce = Random{generate_system_seed()}.generate_integer();
  std::unique_lock lock{mutex_};
  expected_nonce_ = request.nonce;
  page_.reset();
  for (int attempt = 0; attempt < attempt_count && !stop_token.stop_requested(); ++attempt) {
    lock.unlock();
    config_.send_message(source_id, request);
    lock.lock();
    if (condition_.wait_for(lock, stop_token, config_.retry_interval,
                            [&] { return page_.has_value(); })) {
      return page_.value();
    }
  }
  throw std::runtime_error(fmt::format("no answer to {} requests", attempt_count));
}

void DeliveryCopier::set_missing_files(Versions files) {
  const std::scoped_lock lock{mutex_};
  missing_files_ = std::move(files);
  condition_.notify_all();
}

}  // namespace fogrelay::fleet
