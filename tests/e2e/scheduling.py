"""A pytest plugin that marks the real-time tests, and starts the slow tests first."""

import pytest


def pytest_itemcollected(item):
    if "pool" in item.fixturenames:
        item.add_marker("real_time")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)
