"""Generates roles' objects, changes to who may use them, and statements that use them."""

from random import Random

ROLES = ["ann", "bob", "cy"]
GROUP = "staff"
EVERYONE = [*ROLES, GROUP]
TABLES = ["doc", "part", "part1", "back.vault"]
VIEWS = ["inner_view", "outer_view"]
READERS = ["by_sql()", "by_body()", "by_text()", "back.by_cursor()"]
FUNCTIONS = [*READERS, "spy", "mine", "back.is_even", "bump"]
COLUMNS = "id, who, n"
ROWS = "TABLE (id int, who text, n int)"
CONDITIONS = ["who = current_user", "who <> current_user", "id > 0", "id % 3 = 0", "n < 6",
              "mine(who)", "back.is_even(id)", "pg_has_role(who, 'USAGE')",
              "id IN (SELECT s.id FROM share s WHERE s.reader = current_user)"]
# Each notice tells where code ran, as whom, and which row it was shown.
BASE = f"""DROP SCHEMA IF EXISTS public, back CASCADE;
    DROP ROLE IF EXISTS boss, {', '.join(EVERYONE)}; CREATE ROLE boss SUPERUSER;
    {' '.join(f'CREATE ROLE {role};' for role in EVERYONE)}
    CREATE SCHEMA public; CREATE SCHEMA back; GRANT ALL ON SCHEMA public TO PUBLIC;
    GRANT ALL ON SCHEMA back TO {', '.join(EVERYONE)};
    CREATE FUNCTION spy(place text, id int) RETURNS bool LANGUAGE plpgsql COST 0.001 AS
        $$BEGIN RAISE NOTICE '% as %: %', place, current_user, id; RETURN true; END$$;
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        RAISE NOTICE '% % as %: %', TG_NAME, TG_OP, current_user, coalesce(old.id, new.id);
        IF TG_OP = 'DELETE' THEN RETURN old; END IF; RETURN new; END$$;
    CREATE FUNCTION mine(text) RETURNS bool STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN $1 = current_user; END';
    CREATE FUNCTION back.is_even(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 % 2 = 0';
    CREATE TABLE doc (id int PRIMARY KEY, who text, n int);
    CREATE TABLE part (id int PRIMARY KEY, who text, n int) PARTITION BY RANGE (id);
    CREATE TABLE part1 PARTITION OF part FOR VALUES FROM (0) TO (7);
    CREATE TABLE part2 PARTITION OF part DEFAULT;
    CREATE TABLE back.vault (id int PRIMARY KEY, who text,
        n int REFERENCES doc ON DELETE CASCADE ON UPDATE CASCADE);
    INSERT INTO doc SELECT i, (ARRAY{EVERYONE})[i % 4 + 1], i FROM generate_series(1, 12) i;
    INSERT INTO part TABLE doc; INSERT INTO back.vault TABLE doc;
    CREATE TABLE share AS SELECT 13 - id AS id, who AS reader FROM doc;
    GRANT SELECT ON share TO PUBLIC"""


class Generator:
    def __init__(self, seed: int) -> None:
        self.chance = Random(seed)

    def pick(self, *choices: str) -> str:
        return self.chance.choice(choices)

    def role(self) -> str:
        return self.pick(*ROLES)

    def grantee(self) -> str:
        return self.pick(*EVERYONE, "PUBLIC")

    def select(self, *sources: str) -> str:
        return f"SELECT x.id, x.who, x.n FROM {self.pick(*sources)} x"

    def objects(self) -> list[str]:
        def body() -> str:
            return self.select(*TABLES, "inner_view")

        def reader(name: str, language: str, text: str) -> str:
            return (f"CREATE FUNCTION {name} RETURNS {ROWS} LANGUAGE {language} "
                    f"{self.pick('STABLE', 'VOLATILE')} AS $${text}$$")

        return [
            f"CREATE VIEW inner_view AS {self.select(*TABLES)} WHERE {self.pick(*CONDITIONS)}",
            reader("by_sql()", "sql", body()),
            reader("by_body()", "plpgsql",
                   f"BEGIN RETURN QUERY {self.select(*TABLES, 'by_sql()')}; END"),
            reader("by_text()", "plpgsql", f"BEGIN RETURN QUERY EXECUTE '{body()}'; END"),
            reader("back.by_cursor()", "plpgsql",
                   f"DECLARE c CURSOR FOR {body()}; BEGIN OPEN c; LOOP FETCH c INTO {COLUMNS}; "
                   "EXIT WHEN NOT FOUND; RETURN NEXT; END LOOP; CLOSE c; END"),
            f"CREATE VIEW outer_view AS {self.select('inner_view', 'inner_view', *READERS)}",
            "CREATE FUNCTION bump(k int) RETURNS int LANGUAGE sql AS "
            f"'UPDATE {self.pick(*TABLES)} SET n = 2 WHERE id = k RETURNING id'",
            "CREATE FUNCTION opened(query text) RETURNS refcursor LANGUAGE plpgsql AS "
            "$$DECLARE c refcursor := 'held'; BEGIN OPEN c FOR EXECUTE query; RETURN c; END$$",
            "CREATE FUNCTION tried(query text) RETURNS text LANGUAGE plpgsql AS "
            "$$BEGIN EXECUTE query; RETURN current_user; "
            "EXCEPTION WHEN insufficient_privilege THEN RETURN 'not ' || current_user; END$$",
            *(f"CREATE TRIGGER on_{when} {when} INSERT OR UPDATE OR DELETE ON {table} "
              "FOR EACH ROW EXECUTE FUNCTION note()"
              for table, when in [("doc", "before"), ("doc", "after"), ("part", "before"),
                                  ("part", "after"), ("back.vault", "before")])]

    def set_up(self) -> list[str]:
        script = [BASE, *self.objects(), f"GRANT {GROUP} TO {self.role()}"]
        for name in TABLES + VIEWS:
            script += [self.new_owner(name),
                       f"GRANT ALL ON {name} TO {', '.join(self.chance.sample(EVERYONE, 3))}"]
        for name in TABLES:
            script += [f"ALTER TABLE {name} ENABLE ROW LEVEL SECURITY",
                       f"CREATE POLICY p0 ON {name} USING ({self.pick(*CONDITIONS)})",
                       self.policy(name)]
        for name in *FUNCTIONS, "note", "tried":
            script += [f"ALTER FUNCTION {name} OWNER TO {self.pick(*EVERYONE)}",
                       f"ALTER FUNCTION {name} SECURITY {self.pick('DEFINER', 'INVOKER')}"]
        return script

    def new_owner(self, relation: str) -> str:
        return f"ALTER TABLE {relation} OWNER TO {self.pick(*EVERYONE, 'boss')}"

    def policy(self, table: str) -> str:
        name = self.pick("p1", "p2")
        using, check = (f"{word} ({self.pick(*CONDITIONS)})" for word in ["USING", "WITH CHECK"])
        command, clauses = self.chance.choice([
            ("ALL", using), ("ALL", f"{using} {check}"), ("SELECT", using), ("SELECT", using),
            ("INSERT", check), ("UPDATE", f"{using} {check}"), ("DELETE", using)])
        return (f"DROP POLICY IF EXISTS {name} ON {table}; CREATE POLICY {name} ON {table} "
                f"AS {self.pick('PERMISSIVE', 'PERMISSIVE', 'RESTRICTIVE')} "
                f"FOR {command} TO {self.grantee()} {clauses}")

    def change(self) -> str:
        pick = self.pick
        table, relation, function = pick(*TABLES), pick(*TABLES, *VIEWS), pick(*FUNCTIONS)
        privilege = pick("ALL", "SELECT", "SELECT", "SELECT (id)", "SELECT (id, n)", "INSERT",
                         "UPDATE", "UPDATE (n)", "DELETE")
        right = pick(*[f"{privilege} ON {relation}"] * 4, f"EXECUTE ON FUNCTION {function}",
                     "USAGE ON SCHEMA back")
        group = pick(GROUP, GROUP, GROUP, "ann", "pg_read_all_data", "pg_write_all_data")
        return pick(
            *[f"GRANT {right} TO {self.grantee()}", f"REVOKE {right} FROM {self.grantee()}"] * 3,
            f"GRANT {group} TO {self.role()}", f"REVOKE {group} FROM {self.role()}",
            f"ALTER ROLE {self.role()} {pick('', 'NO')}{pick('INHERIT', 'BYPASSRLS')}",
            self.policy(table), self.new_owner(relation),
            pick(f"DROP POLICY IF EXISTS {pick('p1', 'p2')} ON {table}",
                 f"ALTER POLICY p0 ON {table} TO {self.grantee()}",
                 f"ALTER POLICY p0 ON {table} USING ({pick(*CONDITIONS)})"),
            f"ALTER TABLE {table} {pick('ENABLE', 'DISABLE', 'FORCE', 'NO FORCE')} "
            "ROW LEVEL SECURITY",
            pick(f"ALTER FUNCTION {function} OWNER TO {pick(*EVERYONE)}",
                 f"ALTER FUNCTION {function} SECURITY {pick('DEFINER', 'INVOKER')}"))

    def listing(self) -> str:
        """A query that gives no new row when its role is shown fewer."""
        source, other = (self.pick(*TABLES, *VIEWS, *TABLES, *VIEWS, *READERS) for _ in range(2))
        return self.pick(
            self.select(source), f"SELECT id FROM {source}",
            f"SELECT id, n FROM {source} WHERE spy('filter', id)",
            f"SELECT id, spy('output', id) FROM {source}",
            f"SELECT id FROM {source} UNION ALL SELECT -n FROM {other}")

    def query(self) -> str:
        source = self.pick(*TABLES, *VIEWS)
        return self.pick(
            self.listing(), self.listing(), f"SELECT count(*) FROM {source}",
            f"SELECT min(id), max(id) FROM {source}", f"SELECT x::text FROM {source} x",
            f"SELECT n FROM {self.pick(*TABLES)} WHERE id = {self.chance.randint(1, 12)}",
            f"SELECT id FROM {self.pick(*TABLES)} FOR {self.pick('UPDATE', 'SHARE')}",
            f"SELECT s.id, x.n FROM share s LEFT JOIN {source} x USING (id)",
            f"SELECT id FROM share s WHERE NOT EXISTS (SELECT FROM {source} x WHERE x.n = s.id)",
            f"SELECT tried($q${self.listing()}$q$), current_user::text")

    def write(self) -> str:
        pick = self.pick
        table, key = pick(*TABLES), self.chance.randint(1, 6)
        insert = f"INSERT INTO {table} VALUES ({pick('0', str(key))}, '{self.role()}', {key})"
        return pick(f"SELECT bump({key})", *[pick(
            insert, f"{insert} ON CONFLICT DO NOTHING",
            f"{insert} ON CONFLICT (id) DO UPDATE SET n = 7",
            f"UPDATE {table} SET n = {key}", f"DELETE FROM {table}",
            f"UPDATE {table} SET who = '{self.role()}' WHERE id = {key}",
            f"UPDATE {pick('doc', 'part')} SET id = 18 WHERE id = {key}",
            f"UPDATE {table} SET n = 13 - n WHERE spy('filter', id)",
            f"DELETE FROM {table} WHERE id = {key}") + pick("", "", " RETURNING id, n")] * 7)
