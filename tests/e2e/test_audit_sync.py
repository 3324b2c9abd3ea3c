"""The audit entry of a control or a key rotation is as durable as its effect."""

import json

from operator_commands import Operator
from processes import run_command

# At each fsync of an audit log, it stores the log's size in a file beside it.
RECORDER_SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
  char link[64], path[4096] = {0};
  struct stat status;
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, 4000) > 0 && strstr(path, "/audit.jsonl")) {
    FILE* file = fopen(strcat(path, ".synced"), "w");
    fstat(descriptor, &status);
    fprintf(file, "%ld", (long)status.st_size);
    fclose(file);
  }
  return syscall(SYS_fsync, descriptor);
}
"""


def list_synced_actions(state_directory):
    size = int((state_directory / "audit.jsonl.synced").read_text())
    lines = (state_directory / "audit.jsonl").read_bytes()[:size].splitlines()
    return [json.loads(line)["action"] for line in lines]


def test_confirmed_commands_have_synced_audit_entries(start_cluster, tmp_path):
    library_path = tmp_path / "recorder.so"
    run_command("cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path, input=RECORDER_SOURCE)
    arguments = ["--site-count", 1, "--fog-count", 0, "--mean-rate-kbps", 500]
    cluster = start_cluster(*arguments, prefix=["env", f"LD_PRELOAD={library_path}"])
    operator, state_directory = Operator(cluster), cluster.directory / "data/edge-0"
    operator.send_control("freeze-joins")
    assert list_synced_actions(state_directory)[-1] == "freeze-joins"
    operator.run_command("rotate", "--key-dir", cluster.directory / "keys", "--overlap-s", 3)
    assert list_synced_actions(state_directory).count("rotate") == 3
