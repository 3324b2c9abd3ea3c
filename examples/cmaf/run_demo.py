#!/usr/bin/python3
"""Shows an encrypted stream in Shaka Player, through a local cluster. `make demo-cmaf` runs it."""

import argparse
import contextlib
import json
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import encrypted_source
from object_server import ObjectServer


def find_free_udp_port() -> int:
    """Below the ephemeral range, so that no client socket takes it before the packager binds it."""
    for port in random.sample(range(30_000, 32_768), 100):
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", port))
            return port
    sys.exit("100 random UDP ports from 30000 to 32767 are all in use")


def publish_pages(server: ObjectServer, cluster: dict[str, str], package_directory: Path) -> None:
    settings = {
        "manifestUrl": cluster["player_url"] + "live.mpd",
        "siteUrl": cluster["web_player_url"],
        "clearKeys": {encrypted_source.KEY_ID: encrypted_source.KEY},
    }
    server.put_object("/settings.json", json.dumps(settings).encode())
    libraries = encrypted_source.NODE_MODULES
    paths = [
        libraries / "shaka-player/dist/shaka-player.compiled.js",
        libraries / "dashjs/dist/modern/umd/dash.all.min.js",
        Path(__file__).with_name("loaders.html"),
        *(package_directory / name for name in ("cmaf.js", "worker.js", "player.wasm")),
    ]
    for path in filter(Path.exists, paths):  # The build of the browser player is optional.
        server.put_object(f"/{path.name}", path.read_bytes())
    server.put_object("/", Path(__file__).with_name("index.html").read_bytes())


def run_demo(program: str, state_directory: Path, stack: contextlib.ExitStack) -> None:
    encrypted_source.install_packages()
    state_directory.mkdir(parents=True, exist_ok=True)
    cluster_path = state_directory / "cluster.json"
    cluster_path.unlink(missing_ok=True)
    server = ObjectServer()
    port = find_free_udp_port()
    commands = {
        "shaka-packager": encrypted_source.list_packager_arguments(port, server.url, "cbcs"),
        "ffmpeg": encrypted_source.list_encoder_arguments([2000], "640x360")
        + encrypted_source.list_udp_output_arguments(port),
        "up": [program, "up", f"--state-dir={state_directory}", f"--input={server.url}/live.mpd"],
    }
    processes = {}
    for name, command in commands.items():
        log = stack.enter_context((state_directory / f"{name}.log").open("w"))
        processes[name] = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(processes[name].terminate)
    while True:
        for name, process in processes.items():
            if process.poll() is not None:
                sys.exit(
                    f"{name} exited with {process.returncode}; see {state_directory / name}.log"
                )
        if "/" not in server.objects and cluster_path.exists():
            package_directory = Path(program).parent.parent / "web" / "package"
            publish_pages(server, json.loads(cluster_path.read_text()), package_directory)
            print(f"Open {server.url}/ in a browser. Ctrl-C stops the demo.", flush=True)
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/fogrelay")
    parser.add_argument("--state-dir", type=Path, default=Path("state/demo-cmaf"))
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as stack:
        run_demo(arguments.program, arguments.state_dir, stack)


if __name__ == "__main__":
    main()
