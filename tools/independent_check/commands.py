"""Runs commands and threads, and formats their configuration."""

import json
import subprocess
import threading
from collections.abc import Callable, Mapping


def run_command(*arguments: object, stdin: str = "") -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.run(
        command, input=stdin, text=True, stdout=subprocess.PIPE, check=True
    ).stdout


def start_thread(target: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def format_toml(keys: Mapping[str, object]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
