#include "apps/cli/object_writer.h"

#include <fmt/format.h>

#include <fstream>

#include "base/printable_text.h"

namespace fogrelay::cli {

void ObjectWriter::add_payload(SequenceNumber sequence, ByteView payload, bool is_discontinuity) {
  if (!store_.add_chunk(
          {}, {.sequence = sequence, .payload = payload, .is_discontinuity = is_discontinuity})) {
    throw std::runtime_error{fmt::format("chunk {} has a malformed record", sequence.value)};
  }
}

// The source may reuse names after a restart. One restart can show in several steps, between which
// the store has only some documents of the new run.
void ObjectWriter::write_previous_run() {
  const auto has_bytes = [](const auto& entry) {
    return entry.second.find_next_offset(0).has_value();
  };
  if (std::ranges::none_of(store_.get_objects(), has_bytes)) return;
  write_store(output_directory_ / fmt::format("before-restart-{}", ++restart_count_));
}

std::string ObjectWriter::write_objects() {
  std::filesystem::create_directories(output_directory_);
  write_store(output_directory_);
  return fmt::format("wrote {} objects, and {} byte ranges of incomplete objects",
                     written_count_ - incomplete_count_, incomplete_count_);
}

void ObjectWriter::write_store(const std::filesystem::path& directory) {
  for (const auto& [id, document] : store_.get_documents())
    write_object(directory, document.name, document.content);
  for (const auto& [id, object] : store_.get_objects()) {
    // The log may start after the last announcement of an object.
    const std::string name =
        object.get_name().empty() ? fmt::format("/unnamed-{:016x}", id) : object.get_name();
    for (auto offset = object.find_next_offset(0); offset;) {
      std::string content;
      for (cmaf::ReadResult result; (result = object.read_bytes(*offset + content.size())).status ==
                                    cmaf::ReadStatus::available;) {
        content += to_string_view(result.bytes);
      }
      const std::uint64_t end_offset = *offset + content.size();
      const bool is_complete = object.get_size() == content.size();
      incomplete_count_ += is_complete ? 0 : 1;
      write_object(directory,
                   is_complete ? name : cmaf::format_range_name(name, *offset, end_offset - 1),
                   content);
      offset = object.find_next_offset(end_offset + 1);
    }
  }
}

void ObjectWriter::write_object(const std::filesystem::path& directory, const std::string& name,
                                std::string_view content) {
  // A query can hold slashes, and exceed the size of a file name.
  std::string file_name = name;
  if (const std::size_t start = name.find('?'); start != std::string::npos) {
    const std::size_t size = name.find('#', start) - start;
    file_name.replace(start, size,
                      fmt::format("?{:016x}", derive_object_id(name.substr(start, size))));
  }
  const std::filesystem::path path =
      directory / ("/" / std::filesystem::path{file_name}).lexically_normal().relative_path();
  std::filesystem::create_directories(path.parent_path());
  if (!(std::ofstream{path, std::ios::binary} << content << std::flush)) {
    throw std::system_error{errno, std::generic_category(),
                            "cannot write " + make_printable(path.string())};
  }
  ++written_count_;
}

}  // namespace fogrelay::cli
