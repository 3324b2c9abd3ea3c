/* libfogrelay: receives a fogrelay stream, and delivers it as verified MPEG-TS. */
#ifndef FOGRELAY_FOGRELAY_H
#define FOGRELAY_FOGRELAY_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming): this header is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct fogrelay_player fogrelay_player;

/* Each callback is optional. It runs on the thread in fogrelay_run_player(), where it delays packet
 * processing, so it must not block. Its pointers are valid only during the call. */
typedef struct fogrelay_callbacks {
  void* user_data;
  /* The next whole 188-byte packets. Each match starts with the tables and a keyframe, and ends
   * with a whole video frame. */
  void (*handle_data)(void* user_data, const uint8_t* data, size_t size);
  /* A chunk is lost. `reason` is "deadline", "refused" or "corrupt". */
  void (*handle_skip)(void* user_data, uint64_t sequence, const char* reason);
  /* The next data does not continue the previous data: the encoder restarted, its timestamps step,
   * the next match starts, or data is lost that handle_skip has not reported. */
  void (*handle_discontinuity)(void* user_data);
  /* `name` is "waiting", "admitted", "access_denied", "tcp_fallback", "downlink_too_slow",
   * "starved", "restored", "servers_unreachable", "servers_reachable", "gap", "unknown_stream" or
   * "ended", after which the player waits for the stream's next match.
   * `message` is English text for the viewer. For "waiting", `detail` is the operator's overflow
   * URL, or empty.
   */
  void (*handle_notice)(void* user_data, const char* name, const char* message, const char* detail);
} fogrelay_callbacks;

typedef struct fogrelay_statistics {
  uint64_t played_chunk_count;
  uint64_t skipped_chunk_count;
  uint64_t fog_bytes;
  uint64_t edge_bytes;
  int64_t delay_microseconds; /* From the origin, for the latest chunk. */
} fogrelay_statistics;

/* Each creates a player from the content of a player.toml, and copies `callbacks`. On failure, the
 * result is NULL: see fogrelay_get_last_error(). */
fogrelay_player* fogrelay_create_player_from_file(const char* config_path,
                                                  const fogrelay_callbacks* callbacks);
fogrelay_player* fogrelay_create_player_from_text(const char* config_text,
                                                  const fogrelay_callbacks* callbacks);

/* Receives the stream on the calling thread. Returns 0 after fogrelay_stop_player(), or -1 on
 * failure. A player runs only once. It retries after every notice, "access_denied" included,
 * unless a revoked account or the limit on streams has ended its session. */
int fogrelay_run_player(fogrelay_player* player);

/* Replaces the viewer token, without interrupting playback. Returns 0, or -1 if `token` is empty or
 * longer than 4096 bytes. It can be called from any thread, and from a callback. */
int fogrelay_set_token(fogrelay_player* player, const char* token);

/* From one of the next keyframes on, plays no rendition above `kbps`, except the lowest. 0 removes
 * the ceiling. Returns 0, or -1 on failure. It can be called from any thread, and from a callback.
 */
int fogrelay_set_max_bitrate(fogrelay_player* player, uint32_t kbps);

/* The next data is of a rendition of `kbps`, and starts at a keyframe. Each rendition has its own
 * sequence numbers. `reason` is "admission" for the first one, and then "slow_downlink",
 * "shortage", "ceiling", "restored", "raised", "revoked" or "rendition_stopped". */
typedef void (*fogrelay_rendition_callback)(void* user_data, uint32_t kbps, const char* reason);

/* Adds a callback like those of fogrelay_callbacks, with their user_data. Returns 0, or -1 if the
 * player has already run. */
int fogrelay_set_rendition_callback(fogrelay_player* player, fogrelay_rendition_callback callback);

/* Both can be called from any thread, and from a callback. */
void fogrelay_stop_player(fogrelay_player* player);
fogrelay_statistics fogrelay_get_statistics(const fogrelay_player* player);

/* `player` can be NULL, and must not be running. */
void fogrelay_destroy_player(fogrelay_player* player);

/* The cause of the calling thread's latest failure. Valid until its next failure. */
const char* fogrelay_get_last_error(void);
const char* fogrelay_get_version(void);

#ifdef __cplusplus
}
#endif

/* NOLINTEND(modernize-*, readability-identifier-naming) */
#endif
