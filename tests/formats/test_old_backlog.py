"""Changes that release 0.2.0 logged name their publication, but do not have its OID."""

import tarfile
from pathlib import Path

ROWS = """SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
              'consumer', NULL, NULL, 'proto_version', '1', 'publication_names', '{}')
          WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D')"""


def test_a_renamed_publication_still_gives_them(start_cluster, tmp_path):
    with tarfile.open(Path(__file__).parent / "samples/0.2.0/folder.tar.xz") as archive:
        archive.extractall(tmp_path / "cluster0")
    node = start_cluster(replicas=0)
    waiting = node.rows(ROWS.format("ledger"))
    assert waiting != [(0,)]
    node.psql("""ALTER PUBLICATION ledger RENAME TO daybook; CREATE PUBLICATION other;
                 ALTER PUBLICATION daybook RENAME TO journal""")
    assert node.rows(ROWS.format("journal")) == waiting
    assert node.rows(ROWS.format("other")) == [(0,)]
