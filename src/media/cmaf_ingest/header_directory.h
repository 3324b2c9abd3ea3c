// The files in which a pushed stream's headers outlast a restart of the origin.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

namespace fogrelay::cmaf_ingest {

struct StoredHeader {
  std::shared_ptr<const std::string> content;
  bool precedes_manifest = false;  // Otherwise it may be of a later run than StoredUploads::run_id.
};

struct StoredUploads {
  std::map<std::string, StoredHeader> headers;              // By path.
  std::string run_id;                                       // The MPD's availabilityStartTime.
  std::map<std::string, std::uint64_t> playlist_sequences;  // That each media playlist has reached.
};

class HeaderDirectory {
 public:
  // Throws std::runtime_error if it cannot create `directory`.
  explicit HeaderDirectory(std::filesystem::path directory);

  // Logs and omits each file that is damaged or unreadable.
  [[nodiscard]] StoredUploads read_uploads();
  // Durably writes what the files lack, and removes the others. Throws std::runtime_error.
  void write_uploads(const StoredUploads& uploads);

 private:
  void read_file(const std::string& file_name, std::map<std::string, std::string>& texts);

  std::filesystem::path directory_;
  // Of each file's text, by its name. Empty for a file that must be written again.
  std::map<std::string, std::string> checksums_;
};

}  // namespace fogrelay::cmaf_ingest
