#include "media/cmaf_ingest/gzip_decoder.h"

#define ZLIB_CONST
#include <zlib.h>

#include <array>

namespace fogrelay::cmaf_ingest {

GzipDecoder::GzipDecoder() : stream_{std::make_unique<z_stream>()} {
  constexpr int detect_header = 32;  // Accepts both gzip and zlib.
  if (inflateInit2(stream_.get(), MAX_WBITS + detect_header) != Z_OK) throw std::bad_alloc{};
}

GzipDecoder::~GzipDecoder() { inflateEnd(stream_.get()); }

bool GzipDecoder::decode_bytes(std::string_view input,
                               const std::function<bool(std::string_view)>& handle_output) {
  stream_->next_in = reinterpret_cast<const Bytef*>(input.data());
  stream_->avail_in = static_cast<uInt>(input.size());
  std::array<char, 16384> output{};
  for (bool has_output = false; stream_->avail_in > 0 || has_output;) {
    if (is_complete_) inflateReset(stream_.get());  // A gzip file may have several members.
    stream_->next_out = reinterpret_cast<Bytef*>(output.data());
    stream_->avail_out = output.size();
    const int result = inflate(stream_.get(), Z_NO_FLUSH);
    is_complete_ = result == Z_STREAM_END;
    if (result != Z_OK && result != Z_BUF_ERROR && !is_complete_) return false;
    if (!handle_output({output.data(), output.size() - stream_->avail_out})) return false;
    has_output = stream_->avail_out == 0 && !is_complete_;
  }
  return true;
}

}  // namespace fogrelay::cmaf_ingest
