"""pack_chunks on a real stream that its muxer pads to 4 Mbps."""

from cluster import wait_for_playback
from media_streams import encode_stream, hash_frames
from stream_checks import assert_flawless_playback


def test_packing_removes_padding_from_the_wire_and_not_from_the_output(start_cluster, tmp_path):
    path = encode_stream(tmp_path / "input.ts", options="-muxrate 4000k")
    arguments = ["--site-count", 1, "--fog-count", 0, "--set", "pack_chunks=true"]
    cluster = start_cluster("--input", path, *arguments)
    player = cluster.start_player()
    wait_for_playback([player], 3)

    sent_size = cluster.get_members("edge")[0].get_metrics()["edge_sent_bytes_total"]
    assert_flawless_playback(player, path)
    assert hash_frames(player.output_path)
    # Without packing, this player alone would draw more than it played.
    assert sent_size < player.output_path.stat().st_size
