"""Generated schemas, data and statements give the same results on Baton and on PostgreSQL 15.

BATON_SEEDS=11-2000 runs other seeds. A difference that they find becomes a case in tests/sql/cases.
"""

import os
from collections.abc import Iterator
from typing import Any

import pytest
from comparison import compare
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement
from scattered_keys import scattered_keys
from workloads import ON_MANY_LEAVES, WORKLOADS, Workload

FIRST_SEED, LAST_SEED = map(int, os.environ.get("BATON_SEEDS", "1-10").split("-"))


@pytest.fixture(scope="module")
def postgres() -> Iterator[Session]:
    with postgres_session() as session:
        yield session


def assert_agrees(workload: Workload, last_seed: int, postgres: Session, node: Any) -> None:
    queries = answered = 0
    with node.connect() as baton:
        for seed in range(FIRST_SEED, last_seed + 1):
            # Even seeds split every query that can be split, however small its tables.
            baton.execute(f"SET debug_parallel_query = {seed % 2 == 0}")
            report = compare(workload, seed, postgres, baton)
            if report.differences:
                shortest = min(report.differences, key=lambda found: len(found.statement.sql))
                schema = ";\n".join(report.schema)
                pytest.fail(f"seed {seed} has {len(report.differences)} differences\n"
                            f"{schema};\n{shortest}", pytrace=False)
            queries += report.queries
            answered += report.answered
    assert answered > queries / 10, "too few queries gave rows to prove anything"


@pytest.mark.sanitize
@pytest.mark.parametrize("workload", WORKLOADS)
def test_agrees_with_postgresql(workload: str, postgres: Session, standalone: Any) -> None:
    assert_agrees(WORKLOADS[workload], LAST_SEED, postgres, standalone)


@pytest.mark.sanitize
@pytest.mark.parametrize("workload", ON_MANY_LEAVES)
@pytest.mark.long
def test_agrees_on_packed_leaves_and_chunks(workload: str, postgres: Session,
                                            start_cluster: Any, monkeypatch: Any) -> None:
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")
    node = start_cluster(replicas=0)
    last_seed = LAST_SEED if "BATON_SEEDS" in os.environ else 4
    assert_agrees(ON_MANY_LEAVES[workload], last_seed, postgres, node)
    counters = dict(node.rows("SELECT name, value FROM baton_counters"))
    assert counters["pages_packed"] > 0
    assert counters["stripes_read"] > 0 or workload != "reports"


def test_agrees_where_filters_answer_for_leaves(postgres: Session, start_cluster: Any,
                                                monkeypatch: Any) -> None:
    monkeypatch.setenv("BATON_DEBUG_EVICTION", "1")
    node = start_cluster(replicas=0)
    assert_agrees(Workload(scattered_keys, rounds=2, row_counts=(0,)), LAST_SEED, postgres, node)
    assert dict(node.rows("SELECT name, value FROM baton_counters"))["page_reads_spared"] > 0


@pytest.mark.parametrize("workload", WORKLOADS)
def test_agrees_with_values_apart(workload: str, postgres: Session, start_cluster: Any,
                                  monkeypatch: Any) -> None:
    monkeypatch.setenv("BATON_DEBUG_SIDE", os.environ.get("BATON_DEBUG_SIDE", "half"))
    last_seed = LAST_SEED if "BATON_SEEDS" in os.environ else 2
    assert_agrees(WORKLOADS[workload], last_seed, postgres, start_cluster(replicas=0))


def test_a_different_answer_is_noticed(postgres: Session, standalone: Any) -> None:
    with standalone.connect() as baton:
        versions = Workload(lambda _: iter([Statement("SELECT version()")]), rounds=1)
        report = compare(versions, 1, postgres, baton)
    assert len(report.differences) == 1
