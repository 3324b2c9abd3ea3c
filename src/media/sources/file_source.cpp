// Reads an MPEG-TS file at the speed of its own clock.
#include <fmt/format.h>

#include <fstream>

#include "media/sources/source.h"
#include "runtime/clock.h"

namespace fogrelay {
namespace {

constexpr std::size_t read_size = 65536;
constexpr std::size_t max_probe_size = 16 * read_size;
// The packets between two clock values are spread over their interval in steps of this length.
constexpr Duration send_interval = 5ms;
// A larger or negative clock step is a discontinuity, across which the previous rate continues.
constexpr std::int64_t max_clock_step = 5 * ticks_per_second;
constexpr std::size_t max_interval_size = 8 << 20;
// After a longer suspension of the process, the file resumes without a burst.
constexpr Duration max_lateness = 500ms;

class FileSource final : public Source {
 public:
  FileSource(const std::filesystem::path& path, bool is_looping)
      : name_(fmt::format("file {}", path.string())), is_looping_(is_looping) {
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
  }

  void read_input(const std::stop_token& stop_token, InputPipeline& pipeline) override {
    send_time_ = get_monotonic_time();
    do {
      file_.clear();
      file_.seekg(0);
      PacketAligner aligner;
      for (Bytes bytes = read_bytes(read_size); !bytes.empty() && !stop_token.stop_requested();
           bytes = read_bytes(read_size)) {
        for (const PacketRun& run : aligner.align_bytes(bytes)) {
          for_each_packet(run.packets,
                          [&](ByteView packet) { add_packet(packet, stop_token, pipeline); });
        }
      }
      send_packets(std::nullopt, stop_token, pipeline);
      last_clock_.reset();
    } while (is_looping_ && !stop_token.stop_requested());
    pipeline.remove_sender(name_);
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

  void check_format() {
    const Bytes bytes = read_bytes(max_probe_size);
    if (PacketAligner().align_bytes(bytes).empty()) {
      throw std::runtime_error(
          fmt::format("input {} is not an MPEG transport stream: {}. To convert a video, run: "
                      "ffmpeg -i INPUT -c copy -f mpegts OUTPUT.ts",
                      name_, describe_invalid_input(bytes)));
    }
  }

  // The PCR, or in a program without one, the decoding timestamp.
  std::optional<std::int64_t> read_clock(const TsPacket& packet) {
    tracker_.handle_packet(packet);
    const Program& program = tracker_.get_program();
    if (program.pcr_pid != null_pid) {
      return packet.pid == program.pcr_pid ? packet.pcr : std::nullopt;
    }
    const auto& stream = program.get_primary_stream();
    if (!stream || packet.pid != stream->pid || !packet.is_unit_start) {
      return std::nullopt;
    }
    return parse_pes_header(packet.payload).value_or(PesHeader{}).dts;
  }

  void add_packet(ByteView packet, const std::stop_token& stop_token, InputPipeline& pipeline) {
    const auto clock = read_clock(parse_ts_packet(packet));
    if (clock || packets_.size() >= max_interval_size) {
      const std::int64_t step =
          clock && last_clock_ ? subtract_timestamps(*clock, *last_clock_) : -1;
      send_packets(step >= 0 && step <= max_clock_step
                       ? std::optional(Duration{step * 1'000'000 / ticks_per_second})
                       : std::nullopt,
                   stop_token, pipeline);
      last_clock_ = clock;
    }
    append_bytes(packets_, packet);
  }

  void send_packets(std::optional<Duration> clock_duration, const std::stop_token& stop_token,
                    InputPipeline& pipeline) {
    const auto size = static_cast<double>(packets_.size());
    if (clock_duration) {
      timed_size_ += size;
      timed_seconds_ += to_seconds(*clock_duration);
    }
    const Duration duration =
        clock_duration.value_or(from_seconds(size * timed_seconds_ / timed_size_));
    const auto step_count = static_cast<std::size_t>(duration / send_interval + 1);
    send_time_ = std::max(send_time_, get_monotonic_time() - max_lateness);
    ByteView remaining = packets_;
    for (std::size_t step = 0; step < step_count; ++step) {
      if (!sleep_until(stop_token, send_time_ + duration * static_cast<std::int64_t>(step) /
                                                    static_cast<std::int64_t>(step_count))) {
        break;
      }
      const std::size_t packet_count = remaining.size() / ts_packet_size / (step_count - step);
      pipeline.add_bytes(get_monotonic_time(), name_,
                         remaining.first(packet_count * ts_packet_size));
      remaining = remaining.subspan(packet_count * ts_packet_size);
    }
    send_time_ += duration;
    packets_.clear();
  }

  std::string name_;
  bool is_looping_;
  std::ifstream file_;
  ProgramTracker tracker_;
  Bytes packets_;  // Since the last clock value.
  std::optional<std::int64_t> last_clock_;
  TimePoint send_time_;
  // The mean rate so far. The initial values give 4 Mbit/s to a file without any clock.
  double timed_size_ = 5000;
  double timed_seconds_ = 0.01;
};

}  // namespace

std::unique_ptr<Source> open_file_source(const std::filesystem::path& path, bool is_looping) {
  return std::make_unique<FileSource>(path, is_looping);
}

}  // namespace fogrelay
