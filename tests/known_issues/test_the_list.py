"""The manual lists exactly the bugs that have a test here."""

import ast
import re
from pathlib import Path

from driver.processes import ROOT


def lines_for(file):
    link = f"../tests/known_issues/{file.name}"
    return [f"- {mark.args[0].value} ([test]({link} \"{test.name}\"))."
            for test in ast.parse(file.read_text()).body if isinstance(test, ast.FunctionDef)
            for mark in test.decorator_list if ast.unparse(mark).startswith("known_issue(")]


def test_each_open_bug_has_its_line_in_the_manual():
    page = (ROOT / "docs/known-issues.md").read_text()
    listed = re.findall(r"(?m)^- .*\(\.\./tests/known_issues/.*", page)
    tested = [line for file in Path(__file__).parent.glob("test_*.py") for line in lines_for(file)]
    assert sorted(listed) == sorted(tested)
