// The copies that a server holds of other sites' delivery files, in copies/SITE_ID/.
#pragma once

#include <mutex>

#include "apps/fleet/delivery_directory.h"

namespace fogrelay::fleet {

// Thread-safe. Methods that write throw std::system_error.
class CopyStore {
 public:
  // `directory` is that of the server's own files.
  explicit CopyStore(const std::filesystem::path& directory) : path_(directory / "copies") {}

  [[nodiscard]] std::vector<std::uint32_t> list_sites();
  [[nodiscard]] DirectorySnapshot make_snapshot(std::uint32_t site_id);
  [[nodiscard]] std::optional<DayFile> read_file(std::uint32_t site_id, const std::string& name);
  void read_files(std::uint32_t site_id, const std::string& period, const FileVisitor& visit_file);

  // Stores `state` atomically with those of `files` that can replace their copies.
  void store_checkpoint(std::uint32_t site_id, const nlohmann::json& state,
                        std::map<std::string, DayFile> files);
  // Returns false if `file` cannot replace its copy.
  bool store_file(std::uint32_t site_id, const std::string& name, const DayFile& file);
  // The version of the site list under which the copy was last current. Zero if none is stored.
  [[nodiscard]] std::uint32_t get_list_version(std::uint32_t site_id);
  void store_list_version(std::uint32_t site_id, std::uint32_t version);
  void remove_site(std::uint32_t site_id);

 private:
  struct Copy {
    DeliveryDirectory directory;
    nlohmann::json state;
    std::map<std::string, DayFile> unwritten_files;  // Only the checkpoint has them.
    std::uint32_t list_version = 0;
  };
  // The rest need mutex_.
  Copy& open_copy(std::uint32_t site_id);
  [[nodiscard]] static std::optional<DayFile> read_file(Copy& copy, const std::string& name);

  std::filesystem::path path_;
  std::mutex mutex_;
  std::map<std::uint32_t, Copy> copies_;
};

}  // namespace fogrelay::fleet
