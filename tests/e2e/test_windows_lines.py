"""A password's file may have been saved on Windows."""

import re


def test_the_password_logs_in(standalone, baton):
    verifier = baton("verifier", input=standalone.env()["PGPASSWORD"] + "\r\n").stdout.strip()
    standalone.stop()
    file = standalone.folder / "node0.toml"
    file.write_text(re.sub(r"SCRAM-SHA-256[^'\"]*", verifier, file.read_text()))
    standalone.start()
    assert standalone.rows("SELECT 1") == [(1,)]
