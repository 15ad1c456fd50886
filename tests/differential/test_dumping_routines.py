"""Functions, composite types and triggers survive every dump, and psql shows them as ever."""

from pathlib import Path
from typing import Any

from oracle import postgres_session

SCHEMA = """
    CREATE SCHEMA app; SET search_path = app; CREATE ROLE keeper;
    CREATE TYPE side AS ENUM ('debit', 'credit');
    CREATE TYPE leg AS (side side, cents numeric(9,2)); COMMENT ON TYPE leg IS 'half';
    CREATE FUNCTION slug(t text) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS 'SELECT lower(t)';
    CREATE TABLE entry (id int PRIMARY KEY, name text DEFAULT slug('X') CHECK (slug(name) <> ''),
                        edits int DEFAULT 0, key text GENERATED ALWAYS AS (slug(name)) STORED);
    CREATE UNIQUE INDEX ON entry (slug(name)); CREATE TABLE audit (id int);
    CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.edits := NEW.edits + TG_ARGV[0]::int; RETURN NEW; END $$;
    CREATE TRIGGER counted BEFORE INSERT OR UPDATE OF name ON entry FOR EACH ROW
        WHEN (NEW.id > 0) EXECUTE FUNCTION count_edit(1);
    CREATE TRIGGER idle BEFORE INSERT ON entry FOR EACH ROW EXECUTE FUNCTION count_edit(9);
    ALTER TABLE entry DISABLE TRIGGER idle; COMMENT ON TRIGGER idle ON entry IS 'off';
    CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = app
        AS 'BEGIN INSERT INTO audit SELECT id FROM added; RETURN NULL; END';
    CREATE TRIGGER kept AFTER INSERT ON entry REFERENCING NEW TABLE AS added
        FOR EACH STATEMENT EXECUTE FUNCTION keep();
    CREATE VIEW named AS SELECT id, slug(name) FROM entry;
    CREATE FUNCTION above(least_id int = 0) RETURNS SETOF named LANGUAGE sql STABLE
        AS 'SELECT * FROM app.named WHERE id > least_id';
    CREATE VIEW all_named AS SELECT id FROM above();
    CREATE FUNCTION net(VARIADIC legs leg[]) RETURNS TABLE (n bigint, cents numeric) LANGUAGE sql
        AS 'SELECT count(*), sum(cents) FROM unnest(legs)';
    CREATE PROCEDURE touch(e entry, INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := e.id; END';
    COMMENT ON PROCEDURE touch IS 'nothing'; ALTER FUNCTION net OWNER TO keeper;
    REVOKE ALL ON FUNCTION above FROM PUBLIC; GRANT EXECUTE ON FUNCTION above TO keeper;
    INSERT INTO entry (id, name) VALUES (1, 'One'), (2, DEFAULT);
    CREATE EXTENSION pg_trgm SCHEMA public;
    CREATE DOMAIN cents AS int DEFAULT 1 NOT NULL CONSTRAINT some_cents CHECK (VALUE > 0);
    CREATE TABLE bill (cents cents, host inet, flags bit(2), doc jsonb, tags int[], memo text);
    CREATE INDEX ON bill USING gin (doc jsonb_path_ops, tags, memo public.gin_trgm_ops);
    INSERT INTO bill VALUES (5, '10.0.0.1/8', '10', '{"a": 1}', '{1}', 'rent');
    CREATE CONSTRAINT TRIGGER late AFTER INSERT ON bill INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION keep();
    ALTER TABLE bill ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON bill FOR UPDATE TO keeper USING (cents > 1); RESET search_path"""
FACTS = [
    "TABLE app.entry ORDER BY 1", "TABLE app.audit ORDER BY 1", "TABLE app.all_named ORDER BY 1",
    "SELECT b::text FROM app.bill b WHERE tags @> '{1}'",
    "SELECT * FROM app.net('(debit,1)', '(credit,2.5)')",
    "SELECT pg_get_functiondef(oid), obj_description(oid, 'pg_proc'), "
    "has_function_privilege('keeper', oid, 'EXECUTE WITH GRANT OPTION'), "
    "has_function_privilege('public', oid, 'EXECUTE') FROM pg_proc "
    "WHERE pronamespace = 'app'::regnamespace ORDER BY proname",
    "SELECT pg_get_triggerdef(oid), tgenabled::text, obj_description(oid, 'pg_trigger') "
    "FROM pg_trigger ORDER BY tgname"]
COMMANDS = [r"\df app.*", r"\sf app.net", r"\d app.entry", r"\d app.leg", r"\dT app.*",
            r"\d app.bill", r"\dD app.*", r"\dp app.bill", r"\di app.*", r"\dfp app.*"]


def test_every_dump_carries_them(standalone: Any, tmp_path: Path) -> None:
    with postgres_session() as postgres:
        postgres.execute("CREATE ROLE baton SUPERUSER; SET ROLE baton;" + SCHEMA)
        other = ["-d", f"host={postgres.info.host} port={postgres.info.port} user=oracle "
                       "dbname=postgres"]
        expected = [postgres.execute(sql).fetchall() for sql in FACTS]
        for number, source in enumerate([other, []]):
            folder, script = tmp_path / f"dump{number}", tmp_path / f"dump{number}.sql"
            standalone.run(standalone.program, "dump", *source, "-f", folder)
            standalone.run("pg_dump", *source, "-f", script)
            for restore in ([standalone.program, "restore", "-f", folder],
                            ["psql", "-v", "ON_ERROR_STOP=1", "-f", script]):
                standalone.psql("DROP SCHEMA IF EXISTS app CASCADE; "
                                "DROP EXTENSION IF EXISTS pg_trgm")
                standalone.run(*restore)
                assert [standalone.rows(sql) for sql in FACTS] == expected, restore
        assert "pg_trgm|1.6|public" in standalone.psql(r"\dx")
        for command in COMMANDS:
            shown = [standalone.run("psql", "-XA", *source, "-c", command)
                     for source in (other, [])]
            assert shown[0].splitlines() == shown[1].replace("(bill.", "(").splitlines()


def test_the_next_primary_has_them(cluster: Any) -> None:
    def state() -> list[object]:
        return [*map(cluster.rows, FACTS), *map(cluster.psql, COMMANDS)]

    cluster.psql(SCHEMA)
    expected, old = state(), cluster.primary()
    cluster.kill(old)
    assert cluster.primary() != old
    assert state() == expected
    assert cluster.rows("INSERT INTO app.entry VALUES (3, 'New') RETURNING edits, key"
                        ) == [(1, "new")]
