/* libfogrelay: receives a fogrelay stream, and verifies it. It serves the stream on a loopback URL,
 * or delivers it as MPEG-TS. */
#ifndef FOGRELAY_FOGRELAY_H
#define FOGRELAY_FOGRELAY_H

/* NOLINTBEGIN(modernize-*, readability-identifier-naming): this header is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#if defined(_WIN32) && defined(FOGRELAY_EXPORTS)
#define FOGRELAY_API __declspec(dllexport)
#elif !defined(_WIN32) && defined(__GNUC__)
#define FOGRELAY_API __attribute__((visibility("default")))
#else
#define FOGRELAY_API
#endif

typedef struct fogrelay_player fogrelay_player;

/* Each callback is optional. It runs on the player's thread, where it delays packet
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
   * "ended", after which the player waits for the stream's next match. A player from
   * fogrelay_start_player() also reports "failed" if an error stops it; `detail` is the cause.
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

/* Only on Linux. Each creates a player from the content of a player.toml, and copies `callbacks`.
 * On failure, the result is NULL: see fogrelay_get_last_error(). */
FOGRELAY_API fogrelay_player* fogrelay_create_player_from_file(const char* config_path,
                                                               const fogrelay_callbacks* callbacks);
FOGRELAY_API fogrelay_player* fogrelay_create_player_from_text(const char* config_text,
                                                               const fogrelay_callbacks* callbacks);

/* Receives the stream on the calling thread. Returns 0 after fogrelay_stop_player(), or -1 on
 * failure. A player runs only once. It retries after every notice, "access_denied" included,
 * unless a revoked account or the limit on streams has ended its session. */
FOGRELAY_API int fogrelay_run_player(fogrelay_player* player);

/* Replaces the viewer token, without interrupting playback. Returns 0, or -1 if `token` is empty or
 * longer than 4096 bytes. It can be called from any thread, and from a callback. */
FOGRELAY_API int fogrelay_set_token(fogrelay_player* player, const char* token);

/* From one of the next keyframes on, plays no rendition above `kbps`, except the lowest. 0 removes
 * the ceiling. Returns 0, or -1 on failure. It can be called from any thread, and from a callback.
 */
FOGRELAY_API int fogrelay_set_max_bitrate(fogrelay_player* player, uint32_t kbps);

/* The next data is of a rendition of `kbps`, and starts at a keyframe. Each rendition has its own
 * sequence numbers. `reason` is "admission" for the first one, and then "slow_downlink",
 * "shortage", "ceiling", "restored", "raised", "revoked" or "rendition_stopped". */
typedef void (*fogrelay_rendition_callback)(void* user_data, uint32_t kbps, const char* reason);

/* Adds a callback like those of fogrelay_callbacks, with their user_data. Returns 0, or -1 if the
 * player has already run. */
FOGRELAY_API int fogrelay_set_rendition_callback(fogrelay_player* player,
                                                 fogrelay_rendition_callback callback);

/* Set the members that you do not need to zero. */
typedef struct fogrelay_options {
  size_t struct_size;       /* sizeof(fogrelay_options). Later versions append members. */
  const char* cluster_json; /* The content of /cluster.json on the operator's web server. */
  const char* token;        /* The viewer token. */
  const char* stream_name;  /* NULL selects the cluster's first stream. */
  /* The URL of a CMAF stream's manifest on its CDN. A request for an object that the player lacks
   * is redirected to that host. With NULL, it gets status 404. With only "https://HOST[:PORT]",
   * fogrelay_get_url() cannot lead to the CDN before the first admission. */
  const char* cdn_url;
  uint32_t max_bitrate_kbps; /* As in fogrelay_set_max_bitrate(). */
  int is_edge_only;          /* If not 0, no fog node learns the viewer's address. */
  /* handle_data and handle_discontinuity apply only to an MPEG-TS stream. If handle_data is set, a
   * CMAF stream causes the notice "cmaf_stream". */
  fogrelay_callbacks callbacks;
  fogrelay_rendition_callback handle_rendition;
} fogrelay_options;

/* Starts a player on a thread of its own, and returns without waiting for the network. It copies
 * `options`, and a callback can run before it returns. On failure, the result is NULL. */
FOGRELAY_API fogrelay_player* fogrelay_start_player(const fogrelay_options* options);

/* The URL for a media player: HLS for an MPEG-TS stream, or a redirect to the manifest of a CMAF
 * stream. Its path is a secret, so do not log it. The text is valid until the player is destroyed.
 * Returns NULL unless `player` is from fogrelay_start_player(). */
FOGRELAY_API const char* fogrelay_get_url(const fogrelay_player* player);

/* Both can be called from any thread, and from a callback. */
FOGRELAY_API void fogrelay_stop_player(fogrelay_player* player);
FOGRELAY_API fogrelay_statistics fogrelay_get_statistics(const fogrelay_player* player);

/* `player` can be NULL, and must not be inside fogrelay_run_player(). A player from
 * fogrelay_start_player() is stopped, and its thread is joined, so a callback must not call this.
 */
FOGRELAY_API void fogrelay_destroy_player(fogrelay_player* player);

/* The cause of the calling thread's latest failure. Valid until its next failure. */
FOGRELAY_API const char* fogrelay_get_last_error(void);
FOGRELAY_API const char* fogrelay_get_version(void);

#ifdef __cplusplus
}
#endif

/* NOLINTEND(modernize-*, readability-identifier-naming) */
#endif
