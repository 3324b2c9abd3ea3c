"""A missed strict limit is an expected failure, and hides no other failure."""

import pytest
import strict_limits


@pytest.mark.parametrize(
    ("is_met", "assertion_holds", "outcome"),
    [(True, True, "passed"), (False, True, "xfailed"), (False, False, "failed")],
)
def test_outcome_follows_the_limit_and_later_assertions(pytester, is_met, assertion_holds, outcome):
    pytester.makeini("[pytest]\nmarkers = real_time")
    pytester.makepyfile(f"""
        import pytest
        from strict_limits import check_strict_limit

        @pytest.mark.real_time
        def test_limit():
            check_strict_limit({is_met}, "late")
            assert {assertion_holds}
    """)
    result = pytester.runpytest("--junitxml=results.xml", plugins=[strict_limits])
    result.assert_outcomes(**{outcome: 1})
