"""A primary that had to read its own code again on a machine short of memory would be deposed."""

import re
from pathlib import Path


def test_a_node_locks_its_code_in_memory_or_says_that_it_may_not(standalone):
    smaps = Path(f"/proc/{standalone.status()[0]['pid']}/smaps").read_text()
    program = re.escape(str(standalone.program.resolve()))
    flags = re.findall(rf"^\S+ r-xp .* {program}\n(?:.*\n)*?VmFlags:(.*)", smaps, re.M)
    assert flags
    assert (all("lo" in each.split() for each in flags)
            or "raise ulimit -l" in (standalone.folder / "node0.log").read_text())
