// The producers of input bytes. Each factory throws std::runtime_error if it cannot open its
// source.
#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>

#include "media/input_pipeline.h"
#include "media/source_url.h"

namespace fogrelay {

// The longest time that a source blocks without checking its stop token.
inline constexpr std::chrono::milliseconds stop_check_interval{100};

class Source {
 public:
  virtual ~Source() = default;
  // Returns when a stop is requested or the input ends. Throws if the source fails.
  virtual void read_input(const std::stop_token& stop_token, InputPipeline& pipeline) = 0;
};

[[nodiscard]] std::unique_ptr<Source> open_file_source(const std::filesystem::path& path,
                                                       bool is_looping);
[[nodiscard]] std::unique_ptr<Source> open_udp_source(const Address& address);
[[nodiscard]] std::unique_ptr<Source> open_srt_source(const Address& address,
                                                      const std::string& passphrase,
                                                      bool trusts_local_caller, Duration latency);
[[nodiscard]] std::unique_ptr<Source> open_rtmp_source(const SourceUrl& url);
[[nodiscard]] std::unique_ptr<Source> open_match_clock_source(Bitrate rate);

// Returns false if a stop was requested first.
bool sleep_until(const std::stop_token& stop_token, TimePoint time);

}  // namespace fogrelay
