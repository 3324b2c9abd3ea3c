// What a viewer is told about each PlayerNotice.
#pragma once

#include <algorithm>
#include <string>

#include "base/stream/player_output.h"

namespace fogrelay::inline base {

inline std::string_view get_notice_sentence(PlayerNotice notice) {
  switch (notice) {
    case PlayerNotice::waiting:
      return "Waiting for admission: the service is full or admits no viewers now, or the stream "
             "has not started.";
    case PlayerNotice::admitted:
      return "Admitted.";
    case PlayerNotice::access_denied:
      return "Access is denied.";
    case PlayerNotice::tcp_fallback:
      return "UDP does not work on this network. Using TCP.";
    case PlayerNotice::downlink_too_slow:
      return "This connection is too slow for the stream.";
    case PlayerNotice::starved:
      return "The service lacks capacity. Playback resumes automatically.";
    case PlayerNotice::restored:
      return "The service has recovered.";
    case PlayerNotice::servers_unreachable:
      return "The stream's servers do not answer: the service is down, or this device is offline. "
             "Playback resumes automatically.";
    case PlayerNotice::servers_reachable:
      return "The servers answer again.";
    case PlayerNotice::gap:
      return "An unknown number of chunks may be lost.";
    case PlayerNotice::unknown_stream:
      return "The requested stream does not exist, or has not started.";
    case PlayerNotice::ended:
      return "The match has ended.";
  }
  return {};
}

// The result is printable ASCII, although `detail` can come from the network.
inline std::string describe_notice(PlayerNotice notice, std::string_view detail) {
  std::string text(get_notice_sentence(notice));
  if (!detail.empty()) {
    const bool is_url =
        notice == PlayerNotice::waiting || notice == PlayerNotice::servers_unreachable;
    const std::string_view label = notice == PlayerNotice::gap ? " First chunk: " : " Cause: ";
    text.append(is_url ? " Also available at: " : label).append(detail).append(is_url ? "" : ".");
  }
  std::ranges::replace_if(
      text, [](char character) { return character < ' ' || character > '~'; }, '?');
  return text;
}

}  // namespace fogrelay::inline base
