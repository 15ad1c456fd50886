"""Each tool, with its default settings, creates a schema, changes it, reads it back and uses it."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

PROJECT = Path(__file__).parent / "migrations"


def run_in_copy(cluster, tmp_path, *commands):
    project = shutil.copytree(PROJECT, tmp_path / "project")
    for command in commands:
        done = subprocess.run(command, cwd=project, env=cluster.environment(), text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300)
        assert done.returncode == 0, done.stdout
    shutil.rmtree(project)


@pytest.mark.parametrize("tool", ["django", "alembic"])
def test_a_python_tool_migrates(cluster, tmp_path, tool):
    run_in_copy(cluster, tmp_path, [sys.executable, f"with_{tool}.py"])


@pytest.mark.parametrize("tool", ["sequelize", "typeorm", "node_pg_migrate", "drizzle"])
def test_a_node_tool_migrates(cluster, tmp_path, tool):
    run_in_copy(cluster, tmp_path,
                ["npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"],
                ["node", f"with_{tool}.js"])
