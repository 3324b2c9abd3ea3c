"""Headless Chromium and Firefox. Neither resolves host names, so both stay on loopback."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from marionette import MarionetteConnection
from namespaces import SERVER_IPV4, SERVER_IPV6
from operator_commands import find_free_port
from processes import BUILD_DIRECTORY, wait_for_value, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

KEEP_PRIORITY_LIBRARY = BUILD_DIRECTORY / "tests" / "e2e" / "libkeep_priority.so"
CHROMIUM_FLAGS = [
    *"""--headless --disable-gpu --disable-quic --no-first-run --disable-sync
    --disable-background-networking --disable-component-update --disable-dev-shm-usage
    --no-proxy-server --window-size=800,600""".split(),
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost,"
    f" EXCLUDE {SERVER_IPV4}, EXCLUDE {SERVER_IPV6}",
]
CHROMEDRIVER_THROTTLING_FLAGS = [
    "disable-background-timer-throttling",
    "disable-backgrounding-occluded-windows",
]
FIREFOX_FLAGS = "--headless --no-remote --marionette --remote-allow-system-access".split()
# Marionette also disables updates, telemetry and safe browsing.
FIREFOX_PREFERENCES = {
    "marionette.port": 0,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "network.dns.disabled": True,
    "network.proxy.type": 0,
    "network.trr.mode": 5,
}


def wait_for_substring(get_text, element_id, substring, timeout_s=30, interval_s=0.05):
    description = f"{substring!r} in #{element_id}"
    wait_for_value(
        lambda: get_text(element_id),
        lambda text: substring in text,
        description,
        timeout_s,
        interval_s,
    )


class PlayerPageProbe:
    """Records what the player page presents: see frame_probe.js."""

    def __exit__(self, exception_type, exception, traceback):
        if exception:
            self.add_page_description(exception)
        self.quit()

    def inject_script(self, name):
        self.execute_script("window.eval(arguments[0])", Path(__file__).with_name(name).read_text())

    def add_page_description(self, exception):
        try:
            self.inject_script("page_description.js")
            exception.add_note(f"Page: {self.execute_script('return window.describePage()')}")
        except Exception as error:  # It must not replace `exception`.
            exception.add_note(f"The page does not answer: {error}")

    def open_player_page(self, url):
        self.get(url)
        self.inject_script("frame_probe.js")

    def take_frames(self):
        """Returns the frames presented since the previous call."""
        return self.execute_script("return window.presentedFrames.splice(0)")

    def count_restarts(self):
        return self.execute_script("return window.restartCount")


class Chromium(PlayerPageProbe, webdriver.Chrome):
    preloaded_library = str(KEEP_PRIORITY_LIBRARY)

    def __init__(self, uses_mdns):
        options = webdriver.ChromeOptions()
        options.add_experimental_option("excludeSwitches", CHROMEDRIVER_THROTTLING_FLAGS)
        if not uses_mdns:
            options.add_argument("--disable-features=WebRtcHideLocalIpsWithMdns")
        options.binary_location = shutil.which("chromium")
        for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        environment = os.environ | {"LD_PRELOAD": self.preloaded_library}
        service = Service(shutil.which("chromedriver"), port=find_free_port(), env=environment)
        super().__init__(options=options, service=service)

    def set_viewport_size(self, width, height):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def take_console_errors(self):
        """Returns the error messages since the previous call."""
        return [entry["message"] for entry in self.get_log("browser") if entry["level"] == "SEVERE"]


class Firefox(PlayerPageProbe, webdriver.Remote):
    def __init__(self, uses_mdns):
        preferences = {"media.peerconnection.ice.obfuscate_host_addresses": uses_mdns}
        self.profile_directory = Path(tempfile.mkdtemp(prefix="firefox-profile-"))
        (self.profile_directory / "user.js").write_text(
            "".join(
                f'user_pref("{name}", {json.dumps(value)});\n'
                for name, value in (FIREFOX_PREFERENCES | preferences).items()
            )
        )
        self.process = subprocess.Popen(
            ["firefox-esr", *FIREFOX_FLAGS, "--profile", self.profile_directory],
            env={**os.environ, "HOME": self.profile_directory},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            path = self.profile_directory / "MarionetteActivePort"
            port = wait_until(lambda: path.exists() and path.read_text(), "Marionette's port", 60)
            super().__init__(MarionetteConnection(int(port)), options=webdriver.FirefoxOptions())
            self.set_window_size(800, 600)
        except BaseException:
            self.stop_client()
            raise

    def stop_client(self):
        """Selenium calls this in quit()."""
        self.process.terminate()
        self.process.wait()
        shutil.rmtree(self.profile_directory, ignore_errors=True)

    def execute_privileged_script(self, script, *arguments):
        self.execute("Marionette:SetContext", {"value": "chrome"})
        try:
            return self.execute_script(script, *arguments)
        finally:
            self.execute("Marionette:SetContext", {"value": "content"})

    def set_viewport_size(self, width, height):
        """Resizes the content area, because a window is at least 500 pixels wide."""
        self.set_window_size(width + 100, height + 200)
        limits = (f"{limit}-width:{width}px;{limit}-height:{height}px;" for limit in ("min", "max"))
        self.execute_privileged_script(
            "window.gBrowser.selectedBrowser.style.cssText = arguments[0]", "".join(limits)
        )
        wait_until(lambda: self.execute_script("return innerWidth") == width, "the viewport size")

    def take_console_errors(self):
        """Returns the script errors of pages since the previous call."""
        return self.execute_privileged_script("""
            const entries = Services.console.getMessageArray();
            Services.console.reset();
            return entries.filter((entry) => entry instanceof Ci.nsIScriptError &&
                entry.logLevel === entry.error && entry.sourceName.startsWith("http")).map(String)
        """)


class DefaultPriorityChromium(Chromium):
    """Sets the priorities of its threads, as a viewer's Chromium does."""

    preloaded_library = ""


BROWSER_CLASSES = {
    "chromium": Chromium,
    "chromium_default_priority": DefaultPriorityChromium,
    "firefox": Firefox,
}


def start_browser(name="chromium", uses_mdns=False):
    """Returns a Selenium driver, which is also a context manager.

    By default WebRTC sends multicast DNS, so set `uses_mdns` only in a network namespace.
    """
    return BROWSER_CLASSES[name](uses_mdns)
