// Writes the objects of a CMAF track's chunks into a directory, for `fogrelay fetch`.
#pragma once

#include <filesystem>

#include "media/cmaf/object_store.h"

namespace fogrelay::cli {

// The methods throw std::runtime_error for a malformed chunk, and if they cannot write.
class ObjectWriter {
 public:
  explicit ObjectWriter(std::filesystem::path output_directory)
      : output_directory_{std::move(output_directory)} {}
  ObjectWriter(const ObjectWriter&) = delete;
  ObjectWriter& operator=(const ObjectWriter&) = delete;

  void add_payload(SequenceNumber sequence, ByteView payload, bool is_discontinuity);
  // Writes each complete object, and the last version of each manifest. Returns a summary.
  [[nodiscard]] std::string write_objects();

 private:
  void write_previous_run();
  void write_store(const std::filesystem::path& directory);
  void write_object(const std::filesystem::path& directory, const std::string& name,
                    std::string_view content);

  std::filesystem::path output_directory_;
  cmaf::ObjectStore store_{{.max_size = SIZE_MAX}, [this] { write_previous_run(); }};
  std::size_t restart_count_ = 0;
  std::size_t written_count_ = 0;
  std::size_t incomplete_count_ = 0;
};

}  // namespace fogrelay::cli
