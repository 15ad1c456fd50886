"""Checks the links and runs the examples of a manual, in the source or where it is installed."""

import os
import re
import subprocess

from driver.processes import free_ports

# What psql prints of an error is only its SQLSTATE.
PSQL = ["psql", "-XAtq", "-v", "VERBOSITY=sqlstate"]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.S)


def anchors(page):
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"(?m)^#+ (.*)", prose(page))}


def dead_links(pages):
    dead = []
    for page in pages:
        for link in re.findall(r'\]\(([^): ]+)(?: "[^"]*")?\)',
                               re.sub(r"`[^`\n]*`", "", prose(page))):
            name, _, anchor = link.partition("#")
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                dead.append(f"{page}: {link}")
    return dead


def examples(page):
    """A block of `sh` or `sql` is one if a block of `text` follows, with what it prints."""
    return re.findall(r"```(sh|sql)\n([^`]*)```\n```text\n([^`]*)```", page.read_text())


def check_examples(page, root, cluster, folder):
    env = cluster.environment()
    env["PATH"] = f"{cluster.program.parent}:{os.environ['PATH']}"
    assert examples(page)
    for kind, code, shown in examples(page):
        code = code.replace("/tmp/demo", str(cluster.folder))
        code = code.replace("/usr/share/doc/baton", str(root))
        code = code.replace("--port 5600", f"--port {free_ports(3)}")
        ran = subprocess.run(PSQL if kind == "sql" else ["bash", "-eo", "pipefail", "-c", code],
                             input=code if kind == "sql" else "", stdout=subprocess.PIPE,
                             stderr=subprocess.STDOUT, text=True, cwd=folder, env=env, timeout=300)
        assert (ran.stdout, ran.returncode) == (shown, 0), ran.stdout
