"""Runs `fogrelay play`, and records its events, notices and output."""

import json
import os
import subprocess
import threading
import time
from pathlib import Path
from typing import IO, Any

from boundary_record import Release, RenditionChange, Session, qualify_sequence
from commands import format_toml, run_command, start_thread
from packet_capture import Packet
from seeded_stream import OutputSummary, SeededStream

EXIT_TIMEOUT_S = 15
# Few large reads leave the interpreter free to timestamp the events of 50 players.
PIPE_SIZE, OUTPUT_READ_INTERVAL_S = 1 << 20, 0.25


class Player:
    """What native and browser players share. `process` leads a process group."""

    process: subprocess.Popen[bytes]

    def __init__(self, session: Session, stream: SeededStream, log_directory: Path) -> None:
        self.session, self.stream = session, stream
        self.log_path = log_directory / f"{session.node}.log"
        self.output = OutputSummary()
        self.packets: list[Packet] = []  # Those that the capture cannot read.
        self.threads: list[threading.Thread] = []

    def issue_token(self, binary: Path, cluster_directory: Path) -> str:
        options = ["--key-dir", cluster_directory / "keys", "--subject", self.session.node]
        return run_command(binary, "token", "viewer", *options).strip()

    def add_event(self, event_time: float, event: dict[str, Any]) -> None:
        """`event` is a line of `fogrelay play --events`."""
        releases, changes = self.session.releases, self.session.rendition_changes
        if event["event"] in ("play", "skip"):
            sequence = qualify_sequence(changes[-1].track if changes else 0, int(event["sequence"]))
            releases.append(Release(event_time, sequence, event["event"] == "play"))
        elif event["event"] == "rendition":
            changes.append(
                RenditionChange(event_time, event["track"], len(releases), event["reason"])
            )

    def send_signal(self, signal_number: int) -> None:
        os.killpg(self.process.pid, signal_number)

    def finish_session(self) -> Session:
        """Call it after the signal that ends the process."""
        for thread in self.threads:
            thread.join(EXIT_TIMEOUT_S)
        counts = self.stream.video_counts
        self.session.foreign_count = self.output.foreign_packet_count
        self.session.output_ranges = [(counts[a], counts[b]) for a, b in self.output.runs]
        return self.session


class NativePlayer(Player):
    def start_process(
        self, binary: Path, cluster_directory: Path, config_keys: dict[str, object]
    ) -> None:
        """`cluster_directory` has cluster.toml and keys/."""
        config_keys = config_keys | {
            "cluster_file": str(cluster_directory / "cluster.toml"),
            "token": self.issue_token(binary, cluster_directory),
        }
        config_path, events_path = (self.log_path.with_suffix(s) for s in (".toml", ".events"))
        config_path.write_text(format_toml(config_keys))
        os.mkfifo(events_path)
        self.process = subprocess.Popen(
            [binary, "play", "--config", config_path, "--output=-", "--events", events_path],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            pipesize=PIPE_SIZE,
            process_group=0,
        )
        self.session.join_time = time.time()
        self.threads = [
            start_thread(self.read_events, events_path),
            start_thread(self.read_output, self.process.stdout),
            start_thread(self.read_log, self.process.stderr),
        ]

    def read_output(self, pipe: IO[bytes]) -> None:
        while data := os.read(pipe.fileno(), PIPE_SIZE):
            self.output.add_bytes(self.stream, data)
            time.sleep(OUTPUT_READ_INTERVAL_S)

    def read_log(self, pipe: IO[bytes]) -> None:
        with self.log_path.open("wb", buffering=0) as copy:
            for line in pipe:
                if b" waiting: " in line:
                    self.session.waiting_notice_times.append(time.time())
                copy.write(line)

    def read_events(self, path: Path) -> None:
        with path.open() as pipe, path.with_suffix(".jsonl").open("w") as copy:
            path.unlink()
            for line in pipe:
                self.add_event(time.time(), json.loads(line))
                copy.write(line)
