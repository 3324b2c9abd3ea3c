"""Measures the sound's offset from the picture in Chromium while the page switches renditions.

The top rendition has B-frames and the lower one has none. A flash and a beep start together every
2 s. Usage: measure_audio_sync.py [SWITCH_COUNT]
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from browser import start_browser
from cluster import Cluster
from media_streams import FFMPEG, SMALL_CLUSTER
from processes import ProcessPool, run_command
from test_web_page import wait_for_width

SIGNAL_CONDITION = "lt(mod(t+1.6,2),0.2)"
SAMPLE_COUNT = 10  # Before and after the switches.
RECORD_SIGNALS = """
    const video = document.querySelector("video"), audio = new AudioContext();
    const canvas = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
    const analyser = new AnalyserNode(audio, {fftSize: 8192});
    const samples = new Float32Array(analyser.fftSize);
    audio.createMediaElementSource(video).connect(analyser).connect(audio.destination);
    window.flashTimes = [];
    window.beepTimes = [];
    const addTime = (times, time) => time - (times.at(-1) ?? 0) > 1000 && times.push(time);
    setInterval(() => {
        analyser.getFloatTimeDomainData(samples);
        const index = samples.findIndex((sample) => sample > 0.05);
        const ageMs = 1000 * (samples.length - index) / audio.sampleRate;
        if (index > 100) addTime(window.beepTimes, performance.now() - ageMs);
    }, 5);
    const detectFlash = (now, {expectedDisplayTime}) => {
        canvas.drawImage(video, 0, 0, 1, 1);
        const isWhite = canvas.getImageData(0, 0, 1, 1).data[0] > 128;
        if (isWhite) addTime(window.flashTimes, expectedDisplayTime);
        video.requestVideoFrameCallback(detectFlash);
    };
    video.requestVideoFrameCallback(detectFlash);"""


def encode_ladder(path, duration_s):
    options = f"""
        -f lavfi -i color=black:s=320x180:r=25,drawbox=c=white:t=fill:enable='{SIGNAL_CONDITION}'
        -f lavfi -i aevalsrc='0.5*sin(2765*t)*{SIGNAL_CONDITION}':s=48000 -t {duration_s}
        -map 0 -map 0 -map 1 -c:v libx264 -preset veryfast -g 25 -sc_threshold 0 -pix_fmt yuv420p
        -s:v:1 160x90 -profile:v:1 baseline -c:a aac -ac 2
        -program program_num=1:st=0:st=2 -program program_num=2:st=1:st=2"""
    run_command(*FFMPEG, *options.split(), path)
    return path


def report_offsets(browser, label):
    script = "return [window.flashTimes.splice(0), window.beepTimes.splice(0)]"
    flash_times, beep_times = browser.execute_script(script)
    offsets = [min((beep - flash for beep in beep_times), key=abs) for flash in flash_times[1:-1]]
    print(
        f"{label}: the beep follows the flash by {statistics.median(offsets):.0f} ms "
        f"({min(offsets):.0f} to {max(offsets):.0f} ms in {len(offsets)} samples)"
    )


def measure_switches(browser, url, switch_count):
    browser.open_player_page(url)
    wait_for_width(browser, 320)
    browser.find_element("id", "unmute").click()
    browser.execute_script(RECORD_SIGNALS)
    time.sleep(2 * SAMPLE_COUNT)
    report_offsets(browser, "Before")
    for index in range(switch_count):
        ceiling_kbps, width = [(500, 160), (0, 320)][index % 2]
        browser.execute_script(f"window.fogrelayPlayer.setMaxBitrate({ceiling_kbps})")
        wait_for_width(browser, width)
    report_offsets(browser, f"During {switch_count} switches")
    time.sleep(2 * SAMPLE_COUNT)
    report_offsets(browser, "After")
    print(f"Restarts of the media source: {browser.count_restarts()}")


def main(switch_count):
    with tempfile.TemporaryDirectory() as directory, start_browser() as browser:
        pool = ProcessPool(Path(directory))
        path = encode_ladder(pool.directory / "ladder.ts", 90 + 6 * switch_count)
        arguments = ["--input", path, "--mean-rate-kbps", 1000, "--lower-renditions-kbps", 450]
        try:
            cluster = Cluster(pool, pool.directory / "state", [*SMALL_CLUSTER, *arguments])
            measure_switches(browser, cluster.description["web_player_url"], switch_count)
        finally:
            pool.stop_processes()


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 50)
