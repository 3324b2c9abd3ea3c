"""For tests that are expected to fail. journal/bugs/ describes the bugs."""


class OpenBugError(Exception):
    """The expected failure, as opposed to a failure of the test's setup."""
