"""Both pages label the audio description of an MPEG-TS stream."""

from processes import run_command, wait_for_value
from test_web_controls import only_chromium

SOURCE_COMMAND = """ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=320x180:r=25
    -f lavfi -i sine -t 10
    -map 0 -map 1 -map 1 -c:v libx264 -preset ultrafast -tune zerolatency -g 25 -b:v 500k -c:a aac
    -metadata:s:a language=eng -disposition:a:1 visual_impaired"""


@only_chromium
def test_audio_menu_labels_audio_description(start_cluster, browser, tmp_path):
    path = tmp_path / "described.ts"
    run_command(*SOURCE_COMMAND.split(), path)
    cluster = start_cluster("--input", path, "--site-count", 1, "--fog-count", 0)
    script = "return [...document.getElementById('audio').options].map((option) => option.text)"
    for name in ("web_player_url", "player_url"):
        browser.get(cluster.description[name])
        texts = wait_for_value(lambda: browser.execute_script(script), bool, "the audio menu")
        assert texts == ["Audio: English", "Audio: English, audio description"]
