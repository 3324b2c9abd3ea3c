// Merges the shards' records, checks each promise, and renders the report.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "testing/checker/run_description.h"

namespace fogrelay::checker {

struct Report {
  bool is_passed = false;  // The run is valid and broke no promise.
  std::string json;
  std::string summary;  // A few lines for a terminal.
  std::string html;     // Self-contained.
};

class ReportBuilder {
 public:
  explicit ReportBuilder(const RunDescription& description);  // It must outlive *this.
  ~ReportBuilder();

  // Optional. Call it for every record before the first add_record, which then keeps only the
  // evidence that a withdrawal needs. The report is the same, and takes less memory.
  void scan_record(ByteView record);
  // Takes results of Recorder::finish_record in any order. Throws std::invalid_argument if
  // `record` is malformed.
  void add_record(ByteView record);
  // Call once. If `trace_directory` is not empty, writes the run-wide trace files there.
  [[nodiscard]] Report build_report(const std::filesystem::path& trace_directory = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Writes the JSON to `path`, and the HTML beside it with the extension ".html". Throws
// std::system_error, naming the file, on failure.
void write_report(const Report& report, const std::filesystem::path& path);

}  // namespace fogrelay::checker
