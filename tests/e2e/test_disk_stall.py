"""A stall of the origin's disk costs delay, and no video, while the playout deadline allows."""

from cluster import wait_for_playback
from processes import run_command, wait_until
from stream_checks import assert_flawless_playback

# The first fdatasync that finds the file $STALL_PATH removes it, and takes 1,041 ms longer.
STALL_SOURCE = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  if (unlink(getenv("STALL_PATH")) == 0) usleep(1041000);
  return syscall(SYS_fdatasync, descriptor);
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
    assert max(event["delay_ms"] for event in player.read_events("play")) > 1000
