// A file is the checksum of its text in 8 hexadecimal digits, and the text. A header's text is its
// path, a newline and its content. Release 0.4.0 wrote no checksum, and `run_id` for `run.state`.
#include "media/cmaf_ingest/header_directory.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/map_lookup.h"
#include "drivers/posix/text_file.h"
#include "media/cmaf/document.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf_ingest {
namespace {

constexpr std::size_t checksum_size = 8;
constexpr std::string_view header_extension = ".header";
constexpr const char* run_file_name = "run.state";
constexpr const char* released_run_file_name = "run_id";

std::string format_checksum(std::string_view text) {
  return fmt::format("{:08x}", extend_checksum(initial_checksum, to_byte_view(text)));
}

std::string format_file_name(const std::string& path) {
  return fmt::format("{:016x}{}", derive_object_id(path), header_extension);
}

}  // namespace

HeaderDirectory::HeaderDirectory(std::filesystem::path directory)
    : directory_{std::move(directory)} {
  std::filesystem::create_directories(directory_);
}

void HeaderDirectory::read_file(const std::string& file_name,
                                std::map<std::string, std::string>& texts) {
  std::string& checksum = checksums_[file_name];
  try {
    std::string text = posix::read_text_file(directory_ / file_name, 2 * cmaf::max_document_size);
    if (file_name != released_run_file_name &&
        file_name != format_file_name(text.substr(0, text.find('\n')))) {
      const std::string stored_checksum = text.substr(0, checksum_size);
      if (stored_checksum != format_checksum(text.erase(0, checksum_size)))
        throw std::runtime_error{"its checksum does not match"};
      checksum = stored_checksum;
    }
    texts[file_name] = std::move(text);
  } catch (const std::runtime_error& error) {
    spdlog::error("the stored upload {} is lost: {}", (directory_ / file_name).string(),
                  error.what());
  }
}

StoredUploads HeaderDirectory::read_uploads() {
  std::map<std::string, std::string> texts;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator{directory_}) {
    const std::string name = path.filename();
    if (name == run_file_name || name == released_run_file_name || name.ends_with(header_extension))
      read_file(name, texts);
  }
  StoredUploads uploads;
  std::optional<std::vector<std::string>> earlier_checksums;
  if (const std::string* text = find_value(texts, std::string{run_file_name})) {
    const auto run = nlohmann::json::parse(*text);
    run.at("run_id").get_to(uploads.run_id);
    run.at("playlist_sequences").get_to(uploads.playlist_sequences);
    earlier_checksums = run.at("headers_before_manifest").get<std::vector<std::string>>();
  } else {
    uploads.run_id = texts[released_run_file_name];
  }
  for (const auto& [name, text] : texts) {
    const std::size_t path_size = text.find('\n');
    if (!name.ends_with(header_extension) || path_size == std::string::npos) continue;
    uploads.headers[text.substr(0, path_size)] = {
        std::make_shared<std::string>(text.substr(path_size + 1)),
        !earlier_checksums || std::ranges::count(*earlier_checksums, format_checksum(text)) > 0};
  }
  return uploads;
}

void HeaderDirectory::write_uploads(const StoredUploads& uploads) {
  std::map<std::string, std::string> texts;
  std::vector<std::string> earlier_checksums;
  for (const auto& [path, header] : uploads.headers) {
    const std::string& text = texts[format_file_name(path)] = path + '\n' + *header.content;
    if (header.precedes_manifest) earlier_checksums.push_back(format_checksum(text));
  }
  // The name sorts after those of the headers, so it is written last.
  texts[run_file_name] = nlohmann::json{
      {"run_id", uploads.run_id},
      {"playlist_sequences", uploads.playlist_sequences},
      {"headers_before_manifest",
       earlier_checksums}}.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // An outdated header is removed even if the disk has no room for its successor.
  for (const auto& [name, checksum] : std::map{checksums_}) {
    const std::string* text = find_value(texts, name);
    const bool is_outdated =
        text == nullptr || (!checksum.empty() && checksum != format_checksum(*text));
    if (!is_outdated || !name.ends_with(header_extension)) continue;
    std::filesystem::remove(directory_ / name);
    checksums_.erase(name);
  }
  for (const auto& [name, text] : texts) {
    const std::string checksum = format_checksum(text);
    if (checksums_[name] == checksum) continue;
    checksums_[name].clear();
    posix::write_text_file(directory_ / name, checksum + text, posix::FileAccess::owner_only);
    checksums_[name] = checksum;
  }
  std::filesystem::remove(directory_ / released_run_file_name);
}

}  // namespace fogrelay::cmaf_ingest
