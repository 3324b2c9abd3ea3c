import os

pytest_plugins = ["strict_limits", "host_stalls", "scheduling", "pytester"]

os.environ["FOGRELAY_ABORT_ON_INVARIANT"] = "1"
