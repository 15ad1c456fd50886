"""A damaged page stops backups only for as long as a table has it."""

import test_backup
from harness import wait_until
from test_damaged_pages import (TABLES, damage_marked_page, mend_marked_page, replace_in_pages,
                                start_again)

restore, vault = test_backup.restore, test_backup.vault
PREFIX = "InTheRootAndEveryLeaf"


def test_a_drop_lets_backups_go_on(standalone, vault, restore):
    def has_discarded():
        assert "is damaged" in vault.refusal("take", "--dir", standalone.folder)
        return "discarded" in (standalone.folder / "node0.log").read_text()

    standalone.psql(f"""{TABLES}; CREATE TABLE ruined (id text PRIMARY KEY, note text);
        INSERT INTO ruined SELECT '{PREFIX}' || n, md5(n::text) FROM generate_series(1, 5000) n;
        CHECKPOINT""")
    standalone.kill(0)
    replace_in_pages(standalone.folder / "node0", min, PREFIX, PREFIX.swapcase())
    damage_marked_page(standalone)
    start_again(standalone)
    assert not has_discarded()
    standalone.psql("DROP TABLE ruined")
    wait_until(has_discarded, "its pages are gone")

    mend_marked_page(standalone)  # A table still has that one, so it must have been left alone.
    standalone.psql("CREATE TABLE reuser AS TABLE hurt")
    vault.run("take", "--dir", standalone.folder)
    for node in (standalone, restore()):
        assert node.rows("SELECT count(*) FROM hurt NATURAL JOIN reuser") == [(5000,)]
        node.run(node.program, "check")
