"""What comes along with a dump's tables."""

import pytest
import test_restored_types

restored = test_restored_types.restored
NUMBERED = """CREATE ROLE app; CREATE SCHEMA ids; CREATE TABLE other (n int);
    CREATE SEQUENCE ids.s START 7; GRANT USAGE ON ids.s TO app;
    CREATE DOMAIN d AS int DEFAULT nextval('ids.s'); CREATE TABLE t (n d);
    CREATE SEQUENCE unused; CREATE DOMAIN e AS int DEFAULT nextval('unused');
    INSERT INTO t DEFAULT VALUES"""
NEXT = "INSERT INTO t DEFAULT VALUES RETURNING n"


def test_an_extension_keeps_its_comment(restored):
    target = restored("CREATE EXTENSION pgcrypto; COMMENT ON EXTENSION pgcrypto IS 'For tokens'")
    assert target.rows("""SELECT obj_description(oid, 'pg_extension') FROM pg_extension
                          WHERE extname = 'pgcrypto'""") == [("For tokens",)]


@pytest.mark.parametrize("chooser", ["dump", "restore"])
def test_a_chosen_table_brings_its_domains_sequence(standalone, start_cluster, tmp_path, chooser):
    standalone.psql(NUMBERED)
    target = start_cluster(replicas=0)
    for node, verb in [(standalone, "dump"), (target, "restore")]:
        node.run(node.program, verb, "-f", tmp_path / "dump", *["-tt"] * (verb == chooser))
    assert target.rows(NEXT) == [(8,)]
    assert target.rows("SELECT has_sequence_privilege('app', 'ids.s', 'USAGE'), "
                       "to_regclass('unused')") == [(True, None)]


def test_the_targets_own_sequence_is_left_alone(restored):
    target = restored(NUMBERED, "-tt",
                      in_target="CREATE SCHEMA ids; CREATE SEQUENCE ids.s START 50")
    assert target.rows(NEXT) == [(50,)]
