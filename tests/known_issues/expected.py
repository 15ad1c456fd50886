"""Marks a test as showing an open bug, in such a way that nothing but that bug may fail it."""

import contextlib

import pytest


class BugShowed(Exception):
    pass


def known_issue(description):
    """`description` is the bug's line in the manual. The test fails once the bug is gone."""
    return pytest.mark.xfail(strict=True, raises=BugShowed, reason=description)


@contextlib.contextmanager
def bug(*errors):
    """Encloses the step that the bug fails: with one of `errors`, or else with an assertion."""
    try:
        yield
    except errors or AssertionError as error:
        raise BugShowed from error
