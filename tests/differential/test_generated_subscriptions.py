"""While its sources change, a subscriber is equal to its publisher or stopped, and ordinary
migrations never stop it. `following/__main__.py` runs other seeds, and cuts a failure down."""

from pathlib import Path

import pytest
from following.runs import MODES, PUBLISHERS, started_pair

SEEDS = {"hazards": range(1, 9), "migrations": range(1, 4)}


@pytest.mark.parametrize("publisher", PUBLISHERS)
@pytest.mark.parametrize("mode", MODES)
def test_generated_histories(build: Path, tmp_path: Path, mode: str, publisher: str) -> None:
    with started_pair(build / "baton", tmp_path, publisher) as pair:
        for seed in SEEDS[mode]:
            if find := pair.run_seed(mode, seed, rounds=3):
                pytest.fail(f"seed {seed}:\n{find}", pytrace=False)
    assert pair.tally["following"] + pair.tally["stopped"] >= 2 * len(SEEDS[mode]), pair.tally
    assert (pair.tally["stopped"] > 0) == (mode == "hazards"), pair.tally
