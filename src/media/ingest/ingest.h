// Receives MPEG transport streams from encoders and delivers them as origin input.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/node.h"
#include "base/stream/encoder_status.h"
#include "base/stream/input_data.h"
#include "base/units.h"
#include "media/containers/ts/ts_packet.h"
#include "media/ingest/codec_header_cache.h"
#include "wire/coding/chunk.h"

namespace fogrelay::ingest {

// The source that generates a match clock.
inline constexpr std::string_view match_clock_source = "clock";

// The input of one track. Tracks with the same source share it, and take one program each.
struct IngestOptions {
  // "clock", the path of an MPEG-TS file (paced in real time), or a URL: see docs/ingest.md.
  std::string source{match_clock_source};
  std::string srt_passphrase;         // 10 to 79 characters. If empty, SRT input is not encrypted.
  bool trusts_local_encoder = false;  // SRT callers on this machine connect without a passphrase.
  Duration srt_latency = 120ms;
  Bitrate match_clock_rate = Bitrate::from_mbps(4);  // Includes transport stream overhead.
  bool loop_file = false;
  std::optional<std::uint16_t> program_number;  // nullopt: the first program that is present.
  // Earlier choices, for a track without program_number: see InputPipeline::set_chosen_programs.
  std::vector<std::uint16_t> chosen_program_numbers;
  std::optional<CodecHeaders> codec_headers;  // From an earlier process.
  bool awaits_chosen_encoder = false;  // No encoder is relayed before Ingest::set_chosen_encoder.
  std::string stream_name;             // Tracks with the same name are renditions of one stream.
  // Off by default, because the output is then no longer the encoder's bytes, and has 220 kbit/s
  // more for each language. Turn it on to give every browser sound from an encoder without AAC. See
  // journal/page-formats.md.
  bool adds_aac_audio = false;
  // Limits the audio that a ladder repeats at a keyframe.
  std::size_t preamble_size_limit = max_preamble_size;
};

// The callbacks run on one thread for each source, and must not block. Messages are logged by
// the ingest itself.
struct IngestCallbacks {
  // The views are valid only during the call. OwnedInputData carries them to another thread.
  std::function<void(std::size_t track_index, const InputData& input)> handle_input;
  // Optional. A source sends no further input: the file ended (`error` is empty), or it failed.
  // Invalid data from a network sender is logged, and does not end the ingest.
  std::function<void(const std::string& error)> handle_end;
};

class Ingest {
 public:
  virtual ~Ingest() = default;  // Joins the ingest threads. No callback runs afterwards.
  virtual void collect_metrics(MetricSink& sink) const = 0;  // Thread-safe.
  // Makes each rendition prefer the encoder of its stream's first track, because two encoders need
  // not share their timestamps. Call it several times a second. Thread-safe.
  virtual void align_encoders() = 0;
  // The following are thread-safe; see InputPipeline.
  virtual void set_chosen_programs(std::size_t track_index,
                                   const std::vector<std::uint16_t>& numbers) = 0;
  [[nodiscard]] virtual std::vector<std::uint16_t> get_chosen_programs(
      std::size_t track_index) const = 0;
  virtual void set_preferred_encoder(std::size_t track_index, const std::string& address) = 0;
  virtual void set_chosen_encoder(std::size_t track_index, const std::string& host,
                                  bool is_required) = 0;
  virtual void set_peer_codec_headers(std::size_t track_index,
                                      std::vector<CodecHeaders> headers) = 0;
  [[nodiscard]] virtual std::optional<CodecHeaders> find_codec_headers(
      std::size_t track_index) const = 0;
  [[nodiscard]] virtual std::vector<EncoderStatus> list_encoders(std::size_t track_index) const = 0;
  [[nodiscard]] virtual std::vector<std::string> describe_browser_limits(
      std::size_t track_index) const = 0;
  // Why a source that the origin pulls delivers nothing, or an empty text.
  [[nodiscard]] virtual std::string describe_input_error(std::size_t /*track_index*/) const {
    return "";
  }
};

// Throws std::runtime_error, naming the source and the cause, if the options are invalid or the
// file is not a transport stream. Opens no socket.
void validate_ingest_options(const std::vector<IngestOptions>& tracks);

// Throws like validate_ingest_options, and also if the address cannot be bound.
[[nodiscard]] std::unique_ptr<Ingest> start_ingest(const std::vector<IngestOptions>& tracks,
                                                   IngestCallbacks callbacks);

}  // namespace fogrelay::ingest
