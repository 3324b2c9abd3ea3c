// Gives a sender the parameter sets that its encoder sent only once, on an earlier connection.
#pragma once

#include <map>

#include "base/units.h"
#include "media/containers/ts/video_headers.h"

namespace fogrelay::ingest {

// The address and the time base identify the encoder. So does a frame that two senders have both
// sent.
struct CodecHeaders {
  std::string host;
  containers::Codec codec{};
  Bytes parameter_sets;  // In Annex B format.
  std::int64_t dts = 0;  // Of a frame that arrived at `time`.
  TimePoint time;
  TimePoint start_time;                   // When the sender's first frame arrived.
  std::vector<std::size_t> frame_hashes;  // Of recent PES packets, timestamps included. Not stored.

  // The difference between the intervals of `dts` and of `time`.
  [[nodiscard]] Duration get_time_base_error(const CodecHeaders& other) const;
};

class CodecHeaderCache {
 public:
  // From an earlier process.
  void restore_headers(const CodecHeaders& headers) { restored_headers_ = headers; }
  // From the other origins.
  void set_peer_headers(std::vector<CodecHeaders> headers) { peer_headers_ = std::move(headers); }
  // Call it for the frames of each sender. Returns `headers`,
  // with the parameter sets of the best matching encoder if it has none.
  CodecHeaders update_sender(const std::string& sender_name, CodecHeaders headers);

 private:
  [[nodiscard]] Bytes find_parameter_sets(const CodecHeaders& headers) const;

  std::map<std::pair<std::string, TimePoint>, CodecHeaders> headers_by_sender_;
  std::optional<CodecHeaders> restored_headers_;
  std::vector<CodecHeaders> peer_headers_;
};

}  // namespace fogrelay::ingest
