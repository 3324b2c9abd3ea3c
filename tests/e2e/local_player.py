"""Runs the library's example serve_stream, and plays its URL with FFmpeg."""

import contextlib
import functools
import re
import shutil
import urllib.parse
import urllib.request
from pathlib import Path

from cluster import wait_for_log
from host_stalls import count_excused_chunks
from processes import BUILD_DIRECTORY, REPOSITORY, run_command, wait_until

FRAME_HASH_OPTIONS = "-map 0:v:0 -fps_mode passthrough -f framemd5 -".split()
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse_frame_hashes(text):
    return re.findall(r"^0,.* (\w{32})$", text, re.MULTILINE)


@functools.cache
def hash_source_frames(path):
    output = run_command("ffmpeg", "-v", "error", "-i", path, *FRAME_HASH_OPTIONS).stdout
    return parse_frame_hashes(output)


def assert_source_frames(frame_hashes, source_path):
    """The frames are consecutive frames of the source, which the origin plays in a loop."""
    source_hashes = hash_source_frames(source_path)
    first_index = source_hashes.index(frame_hashes[0])
    expected_hashes = (2 * source_hashes)[first_index : first_index + len(frame_hashes)]
    assert frame_hashes == expected_hashes


def write_player_files(cluster, namespace=None):
    """Returns the paths of the cluster's public description and of a new viewer's token."""
    name = f"viewer-{next(cluster.node_ids)}"
    url = urllib.parse.urljoin(cluster.description["web_player_url"], "cluster.json")
    json_path, token_path = cluster.directory / f"{name}.json", cluster.directory / f"{name}.token"
    with namespace.enter() if namespace else contextlib.nullcontext():
        json_path.write_bytes(HTTP_OPENER.open(url, timeout=30).read())
    token_path.write_text(cluster.issue_token("viewer", "--subject", name))
    return json_path, token_path


def install_node_example(directory: Path) -> Path:
    """Returns the path of the example, with the npm package installed beside it."""
    package_directory = directory / "node_modules/fogrelay-player"
    package_directory.mkdir(parents=True)
    package_path = max(BUILD_DIRECTORY.glob("fogrelay-player-*.tgz"))
    run_command("tar", "-xf", package_path, "--strip-components=1", "-C", package_directory)
    return Path(shutil.copy(REPOSITORY / "examples/node/serve_stream.js", directory))


class ExamplePlayer:
    """`command` runs an example that prints statistics. It runs in `home`, if that is set."""

    def __init__(self, cluster, command, *arguments, home=None, duration_s=600):
        self.pool = cluster.pool
        self.prefix = home.prefix if home else []
        json_path, token_path = write_player_files(cluster, home)
        self.process = self.pool.start_process(
            json_path.stem, [*self.prefix, *command, json_path, token_path, duration_s, *arguments]
        )

    def list_statistics(self):
        """One dictionary for each second."""
        lines = re.findall(r"^played=.*\n", self.process.log_path.read_text(), re.MULTILINE)
        return [
            {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)} for line in lines
        ]

    def get_fog_fraction(self, first_index):
        statistics = self.list_statistics()[first_index:]
        fog_size, edge_size = (
            statistics[-1][name] - statistics[0][name] if statistics else 0
            for name in ("fog_bytes", "edge_bytes")
        )
        return fog_size / max(1, fog_size + edge_size)

    def wait_for_fog_delivery(self):
        """Returns the index of statistics that precede 2 s with 95% of the bytes from fog nodes."""
        first_index = len(self.list_statistics())
        wait_until(
            lambda: (
                len(self.list_statistics()) >= first_index + 3 and self.get_fog_fraction(-3) >= 0.95
            ),
            "delivery from fog nodes",
            timeout_s=60,
        )
        return len(self.list_statistics()) - 3

    def assert_no_skips(self):
        assert self.list_statistics()[-1]["skipped"] <= count_excused_chunks()


class LocalPlayer(ExamplePlayer):
    """`command` runs serve_stream."""

    def __init__(self, cluster, command, *arguments, **options):
        super().__init__(cluster, command, *arguments, **options)
        wait_for_log(self.process, "url: ", timeout_s=120)
        self.url = re.search(r"url: (\S+)", self.process.log_path.read_text())[1]
        self.base_url = self.url.rpartition("/")[0]

    def start_decoder(self, frame_count):
        """The log of the returned process has a line for each video frame."""
        command = ["ffmpeg", "-v", "error", "-i", self.url, "-frames:v", frame_count]
        command += ["-flush_packets", "1", *FRAME_HASH_OPTIONS]
        decoder = self.pool.start_process(
            f"ffmpeg-{len(self.pool.processes)}", [*self.prefix, *command]
        )
        wait_until(lambda: list_decoded_frames(decoder) or decoder.poll() is not None, "a frame")
        return decoder

    def decode_frames(self, frame_count):
        return finish_decoding(self.start_decoder(frame_count), frame_count)


def list_decoded_frames(decoder):
    return parse_frame_hashes(decoder.log_path.read_text())


def finish_decoding(decoder, frame_count):
    assert decoder.wait(timeout=90) == 0, decoder.log_path.read_text()[-2000:]
    frame_hashes = list_decoded_frames(decoder)
    assert len(frame_hashes) == frame_count, decoder.log_path.read_text()[-2000:]
    return frame_hashes
