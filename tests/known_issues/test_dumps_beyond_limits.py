"""Stored values that cannot be dumped or restored: a large array, and those that release 0.2.0 let
grow too deep or too wide."""

from pathlib import Path

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a load applies the limits that such a value is already past")
def test_a_dump_with_jsonb_nested_257_deep_restores(standalone, baton):
    done = baton("restore", "-f", Path(__file__).with_name("too_deep_dump"),
                 env=standalone.environment())
    assert done.returncode == 0, done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="printing an array takes several times the memory that storing it did")
def test_an_array_that_a_node_took_can_be_dumped(standalone, baton, tmp_path):
    standalone.psql("CREATE TABLE wide AS SELECT array_fill(1000000000, ARRAY[2000000])")
    done = baton("dump", "-f", tmp_path / "dump", env=standalone.environment())
    assert done.returncode == 0, done.stderr
