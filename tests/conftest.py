import os

pytest_plugins = ["host_stalls", "scheduling", "pytester"]

os.environ["FOGRELAY_ABORT_ON_INVARIANT"] = "1"
