"""The manual's examples print what it shows, and its links lead somewhere."""

import pytest
from driver.processes import ROOT
from manual_checks import check_examples, dead_links, examples

PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])


@pytest.mark.parametrize("page", filter(examples, PAGES), ids=lambda page: page.stem)
def test_the_examples_print_what_is_shown(page, cluster, tmp_path):
    check_examples(page, ROOT, cluster, tmp_path)


def test_no_link_leads_nowhere():
    others = [page for folder in ("bench", "journal", "models", "src", "tests")
              for page in (ROOT / folder).rglob("*.md")]
    assert dead_links(PAGES + others) == []
