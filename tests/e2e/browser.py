"""Headless Chromium on the player page, and the match clock's bar code as the browser shows it."""

import os
import shutil
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

CHROMIUM_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-sync
    --disable-background-networking --disable-component-update --disable-dev-shm-usage
    --no-proxy-server --window-size=800,600""".split()


class Browser(webdriver.Chrome):
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        super().__init__(options=options, service=Service(shutil.which("chromedriver")))

    def open_player_page(self, url):
        self.get(url)
        self.execute_script(Path(__file__).with_name("frame_probe.js").read_text())

    def take_frames(self):
        """Returns the frames presented since the previous call: see frame_probe.js."""
        return self.execute_script("return window.presentedFrames.splice(0)")

    def count_restarts(self):
        return self.execute_script("return window.restartCount")
