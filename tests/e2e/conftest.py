"""Fixtures for tests with real processes. See cluster.py for what a cluster offers."""

import itertools

import pytest
from browser import BROWSER_CLASSES, start_browser
from cluster import Cluster
from host_stalls import describe_longest_stall
from namespaces import SERVER_IPV4, Internet, can_create_namespaces
from processes import ProcessPool

pytest.register_assert_rewrite("stream_checks")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_makereport(item, call):
    if call.excinfo:
        call.excinfo.value.add_note(describe_longest_stall())
    if call.when == "call" and call.excinfo and "browser" in item.funcargs:
        item.funcargs["browser"].add_page_description(call.excinfo.value)


@pytest.fixture(scope="session")
def stream_path():
    from stream_checks import create_test_stream

    return create_test_stream()


@pytest.fixture
def pool(tmp_path):
    """Stops its processes after the test, and fails it if a sanitizer reported an error."""
    process_pool = ProcessPool(tmp_path)
    yield process_pool
    process_pool.stop_processes()
    for log_path in tmp_path.rglob("*.log"):
        log = log_path.read_text(errors="replace") if log_path.is_file() else ""
        assert "Sanitizer" not in log and "runtime error:" not in log, f"{log_path}: {log}"


@pytest.fixture
def start_cluster(pool, tmp_path):
    """start_cluster(*arguments of `fogrelay up`) returns a Cluster once it is ready."""
    indices = itertools.count()

    def start(*arguments, prefix=(), directory=None):
        return Cluster(pool, directory or tmp_path / f"cluster-{next(indices)}", arguments, prefix)

    return start


@pytest.fixture(scope="module", params=BROWSER_CLASSES)
def shared_browser(request):
    with start_browser(request.param) as instance:
        yield instance


@pytest.fixture
def browser(shared_browser):
    """Runs a test once in each browser."""
    yield shared_browser
    shared_browser.execute_script("try { localStorage.clear(); } catch {}")  # The page's language.
    shared_browser.get("about:blank")
    shared_browser.take_console_errors()


@pytest.fixture
def internet(pool):
    if not can_create_namespaces():
        pytest.skip("creating network namespaces needs root")
    return Internet(pool)


@pytest.fixture
def namespace(internet):
    """The test and its processes run in `internet`."""
    with internet.enter():
        yield internet


@pytest.fixture
def start_servers(internet, start_cluster, stream_path):
    """Starts a cluster in `internet` that streams the test file, by default without fog nodes."""

    def start(*arguments, host=SERVER_IPV4, fog_count=0):
        options = ["--input", stream_path, "--host", host, "--fog-count", fog_count]
        return start_cluster(*options, *arguments, prefix=internet.prefix)

    return start
