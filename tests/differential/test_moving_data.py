"""A database moves from Baton to PostgreSQL and back, with its rows, owners and grants."""

import re
from pathlib import Path
from typing import Any

import pytest
from driver.processes import run
from oracle import postgres_session

SCHEMA = (Path(__file__).parent.parent / "e2e/dump_schema.sql").read_text() + """
    CREATE VIEW by_key AS SELECT id, code FROM parent GROUP BY id;
    CREATE ROLE keeper; CREATE ROLE reader;
    ALTER TABLE parent OWNER TO keeper;
    GRANT SELECT ON parent TO reader WITH GRANT OPTION;
    GRANT UPDATE (note) ON child TO reader;
    ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT SELECT ON TABLES TO reader;"""
ROLES = "CREATE ROLE keeper; CREATE ROLE reader"


def rows_and_privileges(cluster: Any) -> list[str]:
    """Definitions are left out, since PostgreSQL prints expressions in its own way."""
    lines = cluster.run("pg_dump", "--column-inserts").splitlines()
    return sorted(line for line in lines if re.match("INSERT|GRANT|.*(OWNER TO|PRIVILEGES)", line))


@pytest.mark.parametrize("way_back", ["pg_dump", "baton"])
def test_there_and_back(start_cluster: Any, build: Path, tmp_path: Path, way_back: str) -> None:
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql(SCHEMA)
    source.run("pg_dump", "-Fd", "-j64", "-f", tmp_path / "there")
    with postgres_session() as postgres:
        postgres.execute(f"{ROLES}; CREATE ROLE baton SUPERUSER LOGIN")
        there = f"host={postgres.info.host} port={postgres.info.port} user=baton dbname=postgres"
        run(["pg_restore", "--exit-on-error", "-j4", "-d", there, tmp_path / "there"])
        if way_back == "baton":
            run([build / "baton", "dump", "-d", there, "-f", tmp_path / "back"])
            target.run(build / "baton", "restore", "-f", tmp_path / "back")
        else:
            run(["pg_dump", "-Fd", "-j4", "-d", there, "-f", tmp_path / "back"])
            target.psql(ROLES)
            target.run("pg_restore", "--exit-on-error", "-j4", "-d", "baton", tmp_path / "back")
    assert "ALTER TABLE public.parent OWNER TO keeper;" in rows_and_privileges(target)
    assert rows_and_privileges(target) == rows_and_privileges(source)
