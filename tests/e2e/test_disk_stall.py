"""A stall of the origin's disk costs delay, and no video, while the playout deadline allows."""

from cluster import wait_for_playback
from processes import run_command, wait_until
from stream_checks import assert_flawless_playback

# The origin's first fdatasync that finds the file $STALL_PATH removes it, and takes 1,041 ms. No
# call reaches the real disk, whose latency would add to that.
STALL_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, 4000) > 0 && strstr(path, "/origin-0/") &&
      unlink(getenv("STALL_PATH")) == 0) {
    usleep(1041000);
  }
  return 0;
}
"""


def test_player_gets_every_byte_through_a_sync_of_1041_ms(start_cluster, stream_path, tmp_path):
    library_path, stall_path = tmp_path / "stall.so", tmp_path / "stall"
    run_command("cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, input=STALL_SOURCE)
    variables = [f"LD_PRELOAD={library_path}", f"STALL_PATH={stall_path}"]
    arguments = ["--input", stream_path, "--site-count", 1, "--fog-count", 3]
    player = start_cluster(*arguments, prefix=["env", *variables]).start_player()
    wait_for_playback([player], 2)
    stall_path.touch()
    wait_until(lambda: not stall_path.exists(), "the stalled sync")
    wait_for_playback([player], 3)
    assert_flawless_playback(player, stream_path)
    assert max(event["delay_ms"] for event in player.read_events("play")) > 900
