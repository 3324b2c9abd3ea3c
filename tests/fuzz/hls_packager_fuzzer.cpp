// Feeds arbitrary packets to the HLS packager, which must survive whatever an encoder sends.
#include <spdlog/spdlog.h>

#include "playback/hls/hls_packager.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  spdlog::set_level(spdlog::level::off);
  fogrelay::HlsPlaylist playlist;
  fogrelay::HlsPackager(playlist).add_packets({}, {data, size});
  std::ignore = playlist.format_playlist();
  return 0;
}
