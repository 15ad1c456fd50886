"""Release 0.2.0 could store a jsonb that is too deep, or a row that is too wide, to be written."""

from pathlib import Path

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a load applies the limits that such a value is already past")
def test_a_dump_with_jsonb_nested_257_deep_restores(standalone, baton):
    done = baton("restore", "-f", Path(__file__).with_name("too_deep_dump"),
                 env=standalone.environment())
    assert done.returncode == 0, done.stderr
