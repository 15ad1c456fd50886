"""The workloads of run_beyond_memory.py and run_ledger.py, at a tiny size."""

import subprocess

import pytest
from beyond.trial import Trial
from beyond.workloads import ITEMS_IN_STORE, WORKLOADS
from driver.processes import ROOT
from ledger.books import Books

DAMAGE = {"documents": "UPDATE documents SET revision = 1 WHERE id = md5('7')::uuid",
          "stores": "DELETE FROM sales WHERE item = 7",
          "tickets": "DELETE FROM replies WHERE ticket LIKE '%0007'"}


def test_every_answer_is_right(build):
    subprocess.run([ROOT / "bench" / "run_beyond_memory.py", f"--build={build}", "--engine=baton",
                    "--no-limit", "--ratio=0.2", "--seconds=3"], check=True, timeout=900)


@pytest.mark.parametrize("name", WORKLOADS)
def test_the_data_is_as_large_as_is_said_and_the_audit_notices_damage(standalone, name):
    workload = WORKLOADS[name]
    trial = Trial(standalone.cluster(), workload, ITEMS_IN_STORE)
    trial.load(streams=1)
    csv = "".join(standalone.psql(f"COPY {table} TO STDOUT (FORMAT csv)")
                  for table in workload.rows)
    assert len(csv) / trial.units == pytest.approx(workload.unit_bytes, rel=0.05)
    assert trial.audit()[1] == []
    assert "[]" not in trial.answers().values()
    standalone.psql(DAMAGE[name])
    assert trial.audit()[1] != []


def test_the_ledger_runs_and_its_books_balance(build):
    subprocess.run([ROOT / "bench" / "run_ledger.py", f"--build={build}", "--engine=baton",
                    "--no-limit", "--payments=10000", "--ratio=0.125", "--seconds=1",
                    "--clients=4", "--part=payments", "--part=upkeep"], check=True, timeout=900)


def test_the_ledgers_check_notices_damage(standalone):
    books = Books(standalone.cluster(), "baton", payments=1000, threads=1)
    books.load(streams=1)
    assert books.problems() == []
    standalone.psql("DELETE FROM entries WHERE id = 7")
    assert len(books.problems()) == 2
