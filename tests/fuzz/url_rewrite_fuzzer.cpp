// The secret path appears in a rewritten manifest only directly after the gateway's origin.
#include <cstdint>
#include <cstdlib>

#include "base/bytes.h"
#include "media/cmaf_gateway/url_rewrite.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  const std::string text{to_string_view({data, size})};
  if (text.find('~') != std::string::npos) return 0;
  const cmaf_gateway::UrlRewrite rewrite{"https://a", "http://b", "/~"};
  for (const std::string& manifest :
       {text, "#EXT-X-MAP:URI=\"" + text, "<MPD><BaseURL>" + text,
        "<MPD><Representation><SegmentTemplate media=" + text, "<ContentSteering>" + text}) {
    const std::string result = rewrite.rewrite_urls(manifest);
    for (std::size_t index = 0; (index = result.find('~', index)) != std::string::npos; ++index) {
      if (!std::string_view{result}.substr(0, index).ends_with("http://b/")) std::abort();
    }
  }
  return 0;
}
