#include "apps/fleet/delivery_copier.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/map_lookup.h"
#include "base/random.h"
#include "control/json_parser.h"
#include "drivers/posix/clock.h"
#include "wire/credentials.h"
#include "wire/message_limits.h"

namespace fogrelay::fleet {
namespace {

constexpr int attempt_count = 8;  // For one page.
constexpr std::size_t max_queued_request_count = 16;
constexpr std::size_t max_refused_count = 100'000;
// Of one round, so that a backlog of old files does not delay the copy of new credit.
constexpr Duration max_pull_duration = 5s;

// The entries of `remote` that are within the retention, and that `local` lacks or has an older
// version of. With `includes_other_macs`, so are equal versions under another key.
FileVersions select_newer_files(FileVersions remote, const FileVersions& local,
                                bool includes_other_macs = false) {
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
    const FileVersion* version = find_value(local, entry.first);
    const bool is_newer =
        version == nullptr || entry.second.is_newer_than(*version) ||
        (includes_other_macs && *version != entry.second && !version->is_newer_than(entry.second));
    return !is_newer || !days.contains(entry.first.substr(0, day_text_size));
  });
  return remote;
}

}  // namespace

DeliveryCopier::DeliveryCopier(CopierConfig config, DeliveryStore& store, CopyStore& copies,
                               std::optional<SiteNeighbors> neighbors)
    : config_(std::move(config)), store_(store), copies_(copies), neighbors_(neighbors) {
  // Files without a record are of 0.4.0, or the record was damaged, so their history may be whole.
  const bool has_earlier_files =
      history_times_.get_times_s().empty() && !list_day_files(store_.get_directory()).empty();
  if (!history_times_.find_stored_time_s(config_.site_id))
    history_times_.lower_time(config_.site_id, has_earlier_files ? 0 : posix::get_wall_time() / 1s);
  history_times_.write_file();
  server_thread_ = std::jthread{std::bind_front(&DeliveryCopier::run_server, this)};
  client_thread_ = std::jthread{std::bind_front(&DeliveryCopier::run_client, this)};
}

void DeliveryCopier::set_neighbors(std::optional<SiteNeighbors> neighbors) {
  const std::scoped_lock lock{mutex_};
  if (drained_site_id_) copy_times_.set_time(*drained_site_id_, posix::get_wall_time() / 1s);
  if (neighbors_ == neighbors) return;
  if (!neighbors || drained_site_id_ != neighbors->previous_id) drained_site_id_.reset();
  if (!neighbors_ || !neighbors || neighbors_->next_id != neighbors->next_id)
    store_.invalidate_copy();
  neighbors_ = neighbors;
  condition_.notify_all();
}

void DeliveryCopier::set_drained_site(std::optional<std::uint32_t> site_id) {
  const std::scoped_lock lock{mutex_};
  drained_site_id_ = neighbors_ && site_id == neighbors_->previous_id ? site_id : std::nullopt;
}

void DeliveryCopier::handle_message(const ControlMessage& message) {
  if (!std::holds_alternative<FilePage>(message) && !std::holds_alternative<FileRequest>(message))
    return;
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

void DeliveryCopier::run_server(const std::stop_token& stop_token) {
  Document own_document;
  Document copy_document;
  std::unique_lock lock{mutex_};
  while (condition_.wait(lock, stop_token, [&] { return !requests_.empty(); })) {
    const FileRequest request = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    try {
      answer_request(request,
                     request.owner_site_id == config_.site_id ? own_document : copy_document);
    } catch (const std::exception& error) {
      // The requester times out, and reports that.
      spdlog::debug("cannot send a delivery file: {}", error.what());
    }
    lock.lock();
  }
}

void DeliveryCopier::answer_request(const FileRequest& request, Document& document) {
  if (request.offset == 0 || request.owner_site_id != document.owner_site_id ||
      request.name != document.name) {
    std::optional<std::string> content = read_document(request);
    if (!content) return;
    const std::uint64_t hash = compute_short_mac({}, to_byte_view(*content));
    document = {request.owner_site_id, request.name, std::move(*content), hash};
    if (request.owner_site_id == config_.site_id && request.name.empty()) offered_hash_ = hash;
  }
  const ByteView rest =
      to_byte_view(document.content)
          .subspan(std::min<std::size_t>(request.offset, document.content.size()));
  const ByteView page = rest.first(std::min(rest.size(), file_page_size));
  config_.send_message(request.requester_site_id,
                       FilePage{.nonce = request.nonce,
                                .content_hash = document.content_hash,
                                .bytes = {page.begin(), page.end()},
                                .is_last = rest.size() <= file_page_size});
}

std::optional<std::string> DeliveryCopier::read_document(const FileRequest& request) {
  const bool is_own = request.owner_site_id == config_.site_id;
  if (!request.name.empty()) {
    const std::optional<DayFile> file =
        is_own ? store_.read_file(request.name)
               : copies_.read_file(request.owner_site_id, request.name);
    return file ? std::optional{dump_json(format_day_file(*file))} : std::nullopt;
  }
  // It is read before the files that it covers.
  const auto history_time_s = history_times_.find_stored_time_s(request.owner_site_id);
  if (!is_own) {
    DirectorySnapshot snapshot = describe_copy(request.owner_site_id);
    snapshot.history_time_s = history_time_s;
    return dump_json(snapshot);
  }
  // The state of an empty or old disk must not replace its copy.
  if (!has_restored_state_) return std::nullopt;
  if (handle_copy_ && request.copied_hash == offered_hash_) handle_copy_();
  const bool is_restored = has_restored_files_;
  DeliveryStore::Offer offer = store_.make_offer();
  offer.snapshot.is_restored = is_restored;
  offer.snapshot.history_time_s = history_time_s;
  handle_copy_ = std::move(offer.handle_copy);
  return dump_json(offer.snapshot);
}

void DeliveryCopier::run_client(const std::stop_token& stop_token) {
  // Returns true after a failure, which it logs unless the previous attempt has failed too.
  const auto attempt_task = [&](std::string_view description, bool has_failed,
                                const auto& run_task) {
    try {
      run_task();
      return false;
    } catch (const std::exception& error) {
      if (!has_failed && !stop_token.stop_requested())
        spdlog::info("cannot {}: {}", description, error.what());
      return true;
    }
  };
  copy_times_.write_file();
  std::unique_lock lock{mutex_};
  while (!stop_token.stop_requested()) {
    const std::optional<SiteNeighbors> neighbors = neighbors_;
    const auto next_id = neighbors ? std::optional{neighbors->next_id} : std::nullopt;
    const auto previous_id = neighbors ? std::optional{neighbors->previous_id} : std::nullopt;
    const std::uint32_t list_version = neighbors ? neighbors->list_version : 0;
    Clock::time_point copy_time = Clock::now();
    Clock::time_point review_time = copy_time + config_.restore_interval;
    bool is_copy_failing = false;
    bool has_adoption_failed = false;
    has_restored_files_ = false;
    previous_document_ = {};
    if (previous_id) adoption_times_.erase(*previous_id);
    previous_snapshot_.is_restored = false;
    do {
      lock.unlock();
      const bool is_review_due = Clock::now() >= review_time;
      if (is_review_due) review_time = Clock::now() + config_.restore_interval;
      if (is_review_due || !has_restored_files_) {
        has_restore_failed_ =
            attempt_task("restore the delivery files from the next site", has_restore_failed_,
                         [&] { restore_files(stop_token, next_id); });
      }
      is_copy_failing =
          previous_id && attempt_task("copy the previous site's delivery files", is_copy_failing,
                                      [&] { copy_files(stop_token, *previous_id, list_version); });
      history_times_.write_file();
      if (!is_copy_failing) copy_time = Clock::now();
      has_copy_failed_ = is_copy_failing && Clock::now() - copy_time >= config_.restore_interval;
      if (is_review_due) {
        copy_times_.write_file();
        has_adoption_failed = attempt_task("adopt another site's delivery files",
                                           has_adoption_failed, [&] { adopt_files(previous_id); });
      }
      lock.lock();
    } while (!condition_.wait_for(lock, stop_token, config_.copy_interval, [&] {
      return neighbors_ != neighbors;
    }) && !stop_token.stop_requested());
    lock.unlock();
    copy_times_.write_file();
    lock.lock();
  }
}

// Under a site list since the last copy, the site may have had another next site.
DirectorySnapshot DeliveryCopier::describe_copy(std::uint32_t site_id) {
  DirectorySnapshot snapshot = copies_.make_snapshot(site_id);
  const std::uint64_t copy_version = copies_.get_list_version(site_id);
  const std::scoped_lock lock{mutex_};
  if (!neighbors_) return snapshot;
  const bool is_neighbor = site_id == neighbors_->previous_id || site_id == config_.site_id;
  snapshot.is_superseded = neighbors_->list_version > copy_version + (is_neighbor ? 1 : 0);
  return snapshot;
}

void DeliveryCopier::restore_state(const nlohmann::json& state) {
  if (has_restored_state_ || !state.is_object()) return;
  config_.restore_state(state, store_.trusts_state(state));
  store_.flush_files();
}

void DeliveryCopier::restore_files(const std::stop_token& stop_token,
                                   std::optional<std::uint32_t> source_id) {
  bool is_superseded = false;
  const auto restore_file = [&](const std::string& name, DayFile file) {
    const bool is_restored = store_.restore_file(name, std::move(file), is_superseded);
    if (is_restored)
      spdlog::warn("restored {} from its copy", (store_.get_directory() / name).string());
    return is_restored;
  };
  DirectorySnapshot remote;
  if (source_id) {
    Document document{.owner_site_id = config_.site_id};
    fetch_document(stop_token, *source_id, document);
    parse_json(document.content).get_to(remote);
    restore_state(remote.state);
    is_superseded = remote.is_superseded;
  }
  // If the site and its next site have exchanged their machines, this one has the current copy.
  if (source_id && remote.state.is_null() && remote.versions.empty()) {
    const DirectorySnapshot local = describe_copy(config_.site_id);
    is_superseded = local.is_superseded;
    restore_state(local.state);
    for (const auto& [name, version] : select_newer_files(local.versions, store_.list_versions())) {
      if (std::optional<DayFile> file = copies_.read_file(config_.site_id, name))
        restore_file(name, std::move(*file));
    }
  }
  has_restored_state_ = true;
  has_restored_files_ =
      !source_id ||
      pull_files(stop_token, *source_id, config_.site_id,
                 select_newer_files(remote.versions, store_.list_versions()), restore_file)
          .empty();
  if (!has_restored_files_) return;
  if (remote.history_time_s) history_times_.lower_time(config_.site_id, *remote.history_time_s);
  store_.finish_restore();
}

void DeliveryCopier::copy_files(const std::stop_token& stop_token, std::uint32_t source_id,
                                std::uint32_t list_version) {
  previous_document_.owner_site_id = source_id;
  fetch_document(stop_token, source_id, previous_document_, copied_hash_);
  if (previous_document_.content_hash != copied_hash_ || !previous_snapshot_.is_restored)
    parse_json(previous_document_.content).get_to(previous_snapshot_);
  const auto select_files = [&](bool includes_other_macs) {
    return select_newer_files(previous_snapshot_.versions,
                              copies_.make_snapshot(source_id).versions, includes_other_macs);
  };
  const FileVersions newer_files = select_files(true);
  set_drained_site(std::nullopt);
  std::map<std::string, DayFile> changed_files = previous_snapshot_.changed_files;
  std::erase_if(changed_files,
                [&](const auto& entry) { return !newer_files.contains(entry.first); });
  copies_.store_checkpoint(source_id, previous_snapshot_.state, std::move(changed_files));
  if (!newer_files.empty()) {
    if (!select_files(false).empty()) copy_times_.set_time(source_id, 0);
    const FileVersions remaining_files = pull_files(
        stop_token, source_id, source_id, select_files(true),
        [&](const std::string& name, const DayFile& file) {
          // The checkpoint must cover each byte of a copy, or its receipt would count again.
          if (get_version(file).byte_count != previous_snapshot_.versions.at(name).byte_count)
            throw std::runtime_error(fmt::format("\"{}\" has changed since its snapshot", name));
          return copies_.store_file(source_id, name, file);
        });
    if (!select_newer_files(remaining_files, copies_.make_snapshot(source_id).versions).empty())
      return;
  }
  if (previous_snapshot_.history_time_s) {
    history_times_.lower_time(source_id, *previous_snapshot_.history_time_s);
    history_times_.write_file();
  }
  // A site with an empty disk may not have taken the files of a superseded copy yet.
  if (copies_.get_list_version(source_id) != list_version &&
      select_newer_files(copies_.make_snapshot(source_id).versions, previous_snapshot_.versions)
          .empty())
    copies_.store_list_version(source_id, list_version);
  copied_hash_ = previous_document_.content_hash;
  copy_times_.set_time(source_id, posix::get_wall_time() / 1s);
  if (previous_snapshot_.is_drained) set_drained_site(source_id);
}

// The next site then copies them too, so each file is on two machines again.
void DeliveryCopier::adopt_files(std::optional<std::uint32_t> previous_id) {
  for (const std::uint32_t site_id : copies_.list_sites()) {
    const bool is_previous = site_id == previous_id;
    if (is_previous ? !previous_snapshot_.is_restored : !has_restored_files_) continue;
    const DirectorySnapshot copy = describe_copy(site_id);
    FileVersions files = select_newer_files(copy.versions, store_.list_versions());
    if (is_previous) files = select_newer_files(std::move(files), previous_snapshot_.versions);
    for (const auto& [name, version] : files) {
      std::optional<DayFile> file = copies_.read_file(site_id, name);
      // The running owner has got the receipts of any larger version again.
      if (file && is_previous && file->state == FileState::open &&
          file->site_ids == std::vector{site_id})
        file->state = copy.is_superseded ? FileState::closed : FileState::frozen;
      if (file && store_.adopt_file(name, std::move(*file), site_id))
        spdlog::info("adopted the delivery file {} of site {}", name, site_id);
    }
    if (is_previous) continue;
    const Clock::time_point now = Clock::now();
    if (now - adoption_times_.try_emplace(site_id, now).first->second <
        config_.adopted_copy_retention)
      continue;
    copies_.remove_site(site_id);
    adoption_times_.erase(site_id);
  }
}

FileVersions DeliveryCopier::pull_files(const std::stop_token& stop_token, std::uint32_t source_id,
                                        std::uint32_t owner_site_id, FileVersions files,
                                        const FileHandler& handle_file) {
  std::erase_if(files, [&](const auto& entry) {
    const FileVersion* refused =
        find_value(refused_versions_, std::pair{owner_site_id, entry.first});
    return refused != nullptr && *refused == entry.second;
  });
  const Clock::time_point deadline = Clock::now() + max_pull_duration;
  while (!files.empty() && Clock::now() < deadline) {
    const auto entry = files.extract(std::prev(files.end()));
    Document document{.owner_site_id = owner_site_id, .name = entry.key()};
    fetch_document(stop_token, source_id, document);
    if (handle_file(document.name, parse_day_file(parse_json(document.content)))) continue;
    spdlog::warn(
        "ignored the version of {} at site {}: it lowers a row, or this disk has not written it",
        document.name, source_id);
    if (refused_versions_.size() == max_refused_count) refused_versions_.clear();
    refused_versions_[{owner_site_id, document.name}] = entry.mapped();
  }
  return files;
}

void DeliveryCopier::fetch_document(const std::stop_token& stop_token, std::uint32_t source_id,
                                    Document& document, std::uint64_t copied_hash) {
  FileRequest request{.requester_site_id = config_.site_id,
                      .owner_site_id = document.owner_site_id,
                      .name = document.name,
                      .copied_hash = copied_hash};
  std::string content;
  std::optional<std::uint64_t> content_hash;
  while (content.size() <= max_day_file_size) {
    request.offset = static_cast<std::uint32_t>(content.size());
    const FilePage page = fetch_page(stop_token, source_id, request);
    if (page.content_hash == document.content_hash) return;
    if (std::exchange(content_hash, page.content_hash).value_or(page.content_hash) !=
        page.content_hash) {
      throw std::runtime_error(fmt::format("\"{}\" has changed during the transfer", request.name));
    }
    content += to_string_view(page.bytes);
    if (page.is_last || page.bytes.size() != file_page_size) {
      document.content = std::move(content);
      document.content_hash = page.content_hash;
      return;
    }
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

}  // namespace fogrelay::fleet
