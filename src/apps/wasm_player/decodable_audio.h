// Tells the codec back end which audio the browser decodes.
#pragma once

#include <string>
#include <vector>

namespace fogrelay::wasm_player {

// `codecs` has entries of the `codecs` parameter (RFC 6381), such as "ac-3". AAC is always carried.
void set_decodable_audio(std::vector<std::string> codecs);

}  // namespace fogrelay::wasm_player
