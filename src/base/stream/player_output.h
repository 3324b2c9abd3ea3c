// What a player passes to its consumer: chunks, skips and notices.
#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/stream/track_format.h"
#include "base/stripes.h"
#include "base/units.h"

namespace fogrelay::inline base {

// The views are valid only during PlayerOutput::play_chunk.
struct PlayedChunk {
  SequenceNumber sequence;
  ByteView payload;  // The encoder's bytes.
  // Where a decoder can start in `payload`. Set for the first chunk, unless it is skipped.
  std::optional<std::uint32_t> random_access_offset;
  ByteView preamble;      // Tables and codec headers that a decoder needs before that offset.
  bool is_discontinuity;  // The origin lost input before this chunk, or the encoder restarted.
  Duration delay;         // Since the first byte reached the origin, by the player's estimate.
  std::size_t fog_bytes;  // fog_bytes + edge_bytes == payload.size().
  std::size_t edge_bytes;
  TrackId track_id;
  bool can_switch = false;  // The stream has several renditions.
  // Set by a RenditionSplicer after a gap: its previous output ended with a whole video frame.
  bool follows_whole_frame = false;
  TrackFormat format = TrackFormat::transport_stream;
  // Bit n is set if the origin knows that the track's video, up to the end of the chunk n before
  // this one in the epoch, ends with a whole frame. Most such ends are known only from the next
  // frame, and thus only in later chunks.
  std::uint64_t frame_end_mask = 0;
  // Set by a RenditionSplicer: these packets precede the latest skip, but needed frame_end_mask.
  bool precedes_skip = false;

  [[nodiscard]] bool confirms_frame_end(SequenceNumber chunk_sequence) const {
    const std::uint64_t distance = sequence.value - chunk_sequence.value;
    return chunk_sequence.get_epoch() == sequence.get_epoch() && distance < 64 &&
           (frame_end_mask >> distance & 1) != 0;
  }
};

enum class SwitchReason : std::uint8_t {
  admission,          // The first rendition.
  slow_downlink,      // The viewer's link cannot carry the previous one.
  shortage,           // Sources have failed, and no edge can replace them.
  ceiling,            // The viewer has set a lower ceiling.
  restored,           // Back towards the rendition that the player was admitted to.
  raised,             // Above that rendition, on spare capacity.
  revoked,            // The spare capacity is needed.
  rendition_stopped,  // The origin no longer receives the previous one.
};
[[nodiscard]] std::string_view get_switch_reason_name(SwitchReason reason);

struct RenditionChange {
  TrackId track_id;
  Bitrate bitrate;  // The declared mean payload rate.
  SwitchReason reason{};
  bool can_switch = false;  // As in PlayedChunk.
};

enum class SkipReason : std::uint8_t {
  deadline,  // Too few stripes arrived in time.
  refused,   // Every reachable edge refused to fill the gap.
  corrupt,   // The stripes failed verification, and replacements did not arrive in time.
};
[[nodiscard]] std::string_view get_skip_reason_name(SkipReason reason);

enum class PlayerNotice : std::uint8_t {
  waiting,            // No edge has room. The detail is the overflow URL, which may be empty.
  admitted,           // Given again if the player had to wait after the grace period.
  access_denied,      // The viewer token was refused; the detail ends with the cause.
  tcp_fallback,       // UDP is blocked, throttled or limited in size; the detail says which.
  downlink_too_slow,  // The viewer's link cannot carry the stream.
  starved,            // The player lacks stripes that no edge can supply at present.
  restored,           // Ends `starved`, or an admitted player's `access_denied`.
  // Nothing plays, and no edge answers over UDP or TCP. The detail is as for `waiting`.
  servers_unreachable,
  servers_reachable,  // Ends `servers_unreachable`.
  // The player cannot tell how many chunks it has missed. The detail is the first sequence number.
  // Each of them is also reported as a skip, if an edge or the stream index names it later.
  gap,
  unknown_stream,  // The cluster has no stream of the requested name. The detail lists the names.
  ended,           // The match is over. The player joins the next one on the same stream.
};
[[nodiscard]] std::string_view get_notice_name(PlayerNotice notice);

// Implementations must not re-enter the player.
class PlayerOutput {
 public:
  virtual ~PlayerOutput() = default;
  virtual void play_chunk(const PlayedChunk& chunk) = 0;
  // A further chunk is verified and next in order, but waits in or behind a held keyframe. The
  // stream is intact, so a timeout that detects an outage must restart as for a played chunk.
  virtual void report_held_chunk() {}
  // False once the output discards chunks. The player then neither reports nor counts them.
  [[nodiscard]] virtual bool accepts_chunks() const { return true; }
  virtual void report_skip(SequenceNumber sequence, SkipReason reason) = 0;
  // Reports a skip behind the playback position: a later chunk has played, the player has left the
  // track, or the match has ended. It interrupts nothing, because a gap notice has preceded it.
  virtual void report_late_skip(TrackId /*track_id*/, SequenceNumber sequence, SkipReason reason) {
    report_skip(sequence, reason);
  }
  virtual void report_notice(PlayerNotice notice, std::string_view detail) = 0;
  // The following chunks and skips are of this track, and start at a keyframe. Each track has its
  // own sequence numbers.
  virtual void report_rendition(const RenditionChange& /*change*/) {}
};

}  // namespace fogrelay::inline base
