/* Prints a URL for a media player, and then statistics each second, for DURATION_S seconds:
 * serve_stream CLUSTER_JSON TOKEN_FILE DURATION_S [CDN_URL] */
#include <fogrelay/fogrelay.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifdef _WIN32
#include <windows.h>
#define sleep(seconds) Sleep(1000 * (seconds))
#else
#include <unistd.h>
#endif

static char* read_file(const char* path, char* text, size_t capacity) {
  FILE* file = fopen(path, "rb");
  if (file == NULL) {
    perror(path);
    exit(1);
  }
  text[fread(text, 1, capacity - 1, file)] = '\0';
  fclose(file);
  return text;
}

static void print_notice(void* user_data, const char* name, const char* message,
                         const char* detail) {
  (void)user_data;
  (void)detail;
  printf("%s: %s\n", name, message);
}

int main(int argument_count, char** arguments) {
  static char cluster_json[1 << 20];
  static char token[1 << 13];
  if (argument_count != 4 && argument_count != 5) {
    fprintf(stderr, "usage: serve_stream CLUSTER_JSON TOKEN_FILE DURATION_S [CDN_URL]\n");
    return 2;
  }
  const fogrelay_options options = {
      .struct_size = sizeof(options),
      .cluster_json = read_file(arguments[1], cluster_json, sizeof(cluster_json)),
      .token = strtok(read_file(arguments[2], token, sizeof(token)), "\r\n"),
      .cdn_url = argument_count == 5 ? arguments[4] : NULL,
      .callbacks = {.handle_notice = print_notice}};
  fogrelay_player* player = fogrelay_start_player(&options);
  if (player == NULL) {
    fprintf(stderr, "error: %s\n", fogrelay_get_last_error());
    return 1;
  }
  printf("url: %s\n", fogrelay_get_url(player));
  for (long remaining_s = strtol(arguments[3], NULL, 10); remaining_s > 0; --remaining_s) {
    fflush(stdout);
    sleep(1);
    const fogrelay_statistics statistics = fogrelay_get_statistics(player);
    printf("played=%" PRIu64 " skipped=%" PRIu64 " fog_bytes=%" PRIu64 " edge_bytes=%" PRIu64 "\n",
           statistics.played_chunk_count, statistics.skipped_chunk_count, statistics.fog_bytes,
           statistics.edge_bytes);
  }
  fogrelay_destroy_player(player);
  return 0;
}
