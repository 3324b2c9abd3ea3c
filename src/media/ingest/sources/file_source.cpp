// Reads an MPEG-TS file at the speed of its own clock.
#include <fmt/format.h>

#include <fstream>

#include "drivers/posix/clock.h"
#include "media/containers/ts/program_clock.h"
#include "media/ingest/sources/source.h"

namespace fogrelay::ingest {
namespace {

constexpr std::size_t read_size = 65536;
constexpr std::size_t format_probe_size = 16 * read_size;
constexpr std::size_t program_probe_size = 64 << 20;
// The packets between two clock values are spread over their interval in steps of this length.
constexpr Duration send_interval = 5ms;
constexpr std::size_t max_interval_size = 32 << 20;
// After a longer suspension of the process, the file resumes without a burst.
constexpr Duration max_lateness = 500ms;

class FileSource final : public Source {
 public:
  FileSource(const std::filesystem::path& path, const FileOptions& options)
      : name_(fmt::format("file {}", path.string())), options_(options) {
    std::error_code error;
    if (!std::filesystem::is_regular_file(path, error)) {
      throw std::runtime_error(fmt::format("cannot read input {}: {}", name_,
                                           error ? error.message() : "it is not a regular file"));
    }
    file_.open(path, std::ios::binary);
    if (!file_) {
      throw std::system_error(errno, std::generic_category(), "cannot read input " + name_);
    }
    check_format();
    check_program();
  }

  void read_input(const std::stop_token& stop_token, ProgramSplitter& splitter) override {
    send_time_ = posix::get_monotonic_time();
    do {
      const TimePoint start_time = send_time_;
      rewind_file();
      while (!file_.eof() && !stop_token.stop_requested()) add_packets(stop_token, splitter);
      send_packets(std::nullopt, stop_token, splitter);
      // The file has become empty, as while it is overwritten.
      if (options_.is_looping && send_time_ - start_time < send_interval) {
        sleep_until(stop_token, posix::get_monotonic_time() + stop_check_interval);
      }
    } while (options_.is_looping && !stop_token.stop_requested());
    splitter.remove_sender(name_);
  }

 private:
  Bytes read_bytes(std::size_t size) {
    Bytes bytes(size);
    file_.read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(size));
    if (file_.bad()) {
      throw std::system_error(errno, std::generic_category(), "cannot read input " + name_);
    }
    bytes.resize(static_cast<std::size_t>(file_.gcount()));
    return bytes;
  }

  Bytes read_packets() {
    return filter_.filter_packets(aligner_.align_bytes(read_bytes(read_size)));
  }

  void rewind_file() {
    file_.clear();
    file_.seekg(0);
    aligner_ = {};
    filter_ = containers::ProgramFilter(options_.program_number);
    clock_ = {};
  }

  void check_format() {
    const Bytes bytes = read_bytes(format_probe_size);
    if (containers::PacketAligner().align_bytes(bytes).empty()) {
      throw std::runtime_error(
          fmt::format("input {} is not an MPEG transport stream: {}. To convert a video, run: "
                      "ffmpeg -i INPUT -c copy -f mpegts OUTPUT.ts",
                      name_, containers::describe_invalid_input(bytes)));
    }
  }

  void check_program() {
    rewind_file();
    for (std::size_t size = 0; read_packets().empty(); size += read_size) {
      if (file_.eof() || size >= program_probe_size) {
        throw std::runtime_error(fmt::format("input {} has no program to relay: {}", name_,
                                             filter_.explain_missing_program()));
      }
    }
  }

  void add_packets(const std::stop_token& stop_token, ProgramSplitter& splitter) {
    const Bytes aligned_packets = aligner_.align_bytes(read_bytes(read_size));
    containers::for_each_packet(aligned_packets, [&](ByteView file_packet) {
      containers::for_each_packet(filter_.filter_packets(file_packet), [&](ByteView packet) {
        if (const auto interval = clock_.read_packet(containers::parse_ts_packet(packet))) {
          send_packets(interval->duration, stop_token, splitter);
        }
        if (!options_.keeps_other_programs) containers::append_bytes(packets_, packet);
      });
      if (options_.keeps_other_programs) containers::append_bytes(packets_, file_packet);
    });
    if (packets_.size() >= max_interval_size) send_packets(std::nullopt, stop_token, splitter);
  }

  // Without `duration_ticks`, the mean rate so far continues.
  void send_packets(std::optional<std::int64_t> duration_ticks, const std::stop_token& stop_token,
                    ProgramSplitter& splitter) {
    const auto size = static_cast<double>(packets_.size());
    const double seconds = duration_ticks
                               ? static_cast<double>(*duration_ticks) / containers::ticks_per_second
                               : size * timed_seconds_ / timed_size_;
    if (duration_ticks) {
      timed_size_ += size;
      timed_seconds_ += seconds;
    }
    const Duration duration = from_seconds(seconds);
    const auto step_count = static_cast<std::size_t>(duration / send_interval + 1);
    send_time_ = std::max(send_time_, posix::get_monotonic_time() - max_lateness);
    ByteView remaining = packets_;
    for (std::size_t step = 0; step < step_count; ++step) {
      if (!sleep_until(stop_token, send_time_ + duration * static_cast<std::int64_t>(step) /
                                                    static_cast<std::int64_t>(step_count))) {
        break;
      }
      const std::size_t packet_count =
          remaining.size() / containers::ts_packet_size / (step_count - step);
      splitter.add_bytes(posix::get_monotonic_time(), name_,
                         remaining.first(packet_count * containers::ts_packet_size));
      remaining = remaining.subspan(packet_count * containers::ts_packet_size);
    }
    send_time_ += duration;
    packets_.clear();
  }

  std::string name_;
  FileOptions options_;
  std::ifstream file_;
  containers::PacketAligner aligner_;
  containers::ProgramFilter filter_;
  containers::ProgramClock clock_;
  Bytes packets_;  // Since the last clock value.
  TimePoint send_time_;
  // The mean rate so far. The initial values give 4 Mbit/s to a file without any clock.
  double timed_size_ = 5000;
  double timed_seconds_ = 0.01;
};

}  // namespace

std::unique_ptr<Source> open_file_source(const std::filesystem::path& path,
                                         const FileOptions& options) {
  return std::make_unique<FileSource>(path, options);
}

}  // namespace fogrelay::ingest
