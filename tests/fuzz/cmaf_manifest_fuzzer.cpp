// An HLS or DASH manifest, or a push URL, is either parsed or refused with a SourceError.
#include "base/bytes.h"
#include "media/cmaf_ingest/hls_parser.h"
#include "media/cmaf_ingest/mpd_parser.h"
#include "media/cmaf_ingest/push_url.h"
#include "media/cmaf_ingest/source_error.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  using namespace fogrelay::cmaf_ingest;
  const std::string_view text = to_string_view({data, size});
  try {
    if (is_push_source(text)) std::ignore = parse_push_url(text);
    if (text.starts_with('#')) {
      std::ignore = parse_multivariant_playlist(text);
      std::ignore = parse_media_playlist(text).get_version();
      return 0;
    }
    const Representation video = parse_mpd(text).find_last_video_period()->videos.front();
    std::ignore = video.expand_template(video.media_template, video.find_latest_segment(1h));
  } catch (const SourceError&) {
    return 0;
  }
  return 0;
}
