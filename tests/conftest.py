import os

pytest_plugins = ["expected_failures", "host_stalls", "run_queue_delays", "scheduling", "pytester"]

os.environ["FOGRELAY_ABORT_ON_INVARIANT"] = "1"
