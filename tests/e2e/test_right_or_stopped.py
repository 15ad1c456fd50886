"""Under random faults and changes, a subscriber that says it is following equals its publisher.

Each round has a few steps that a subscription must get through, while a writer runs. Most rounds
also have one hazard, at which it may stop instead. It is then made afresh.

BATON_FOLLOWER_SEEDS=1-50 tries other seeds, with more rounds and with clusters that fail over.
"""

import contextlib
import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import publishers
import pytest
from followers import BatonEnd, ClusterEnd, NodeEnd, PostgresEnd
from harness import wait_until
from small_disks import needs_own_mounts

start_postgres = publishers.start_postgres

BY_HAND = os.environ.get("BATON_FOLLOWER_SEEDS")
FIRST_SEED, LAST_SEED = map(int, (BY_HAND or "0-0").split("-"))
ROUNDS = 12 if BY_HAND else 4
PAIRS = ["node to node", "postgres to node", "node to postgres"]
PAIRS += ["cluster to cluster", "postgres to cluster", "cluster to postgres"] if BY_HAND else []

COLUMNS = "(id int PRIMARY KEY, n int, note text, spare text)"
LARGE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 400) i)"
WRITES = [
    """INSERT INTO {t} (id, n, note, spare) SELECT i, {n}, 'n{n}', 's{n}'
       FROM generate_series({id}, {id} + 9) i ON CONFLICT (id) DO UPDATE SET n = excluded.n"""
] * 12 + [
    "UPDATE {t} SET n = n + 1 WHERE id % 7 = {id} % 7",
    f"UPDATE {{t}} SET note = {LARGE} WHERE id = (SELECT min(id) FROM {{t}} WHERE id > {{id}})",
    "UPDATE {t} SET id = 999 - id WHERE id = (SELECT min(id) FROM {t} WHERE id > {id})",
    "DELETE FROM {t} WHERE id % 31 = {id} % 31",
    "SAVEPOINT a; DELETE FROM {t}; ROLLBACK TO a",
] * 6 + ["TRUNCATE {t}"]


class Trial:
    def __init__(self, publisher, subscriber, seed):
        self.publisher, self.subscriber = publisher, subscriber
        self.chance = random.Random(seed)
        self.numbers = itertools.count()
        self.turn = threading.RLock()  # Held for each write, and to keep the writer out.
        self.published = ["plain", "keyless", "parted"]
        self.left = []  # Nothing writes to these any more.
        self.on_both(f"""CREATE TABLE marks (n int); CREATE TABLE plain {COLUMNS};
            CREATE TABLE keyless {COLUMNS.replace("PRIMARY KEY", "UNIQUE")};
            ALTER TABLE keyless REPLICA IDENTITY FULL;
            CREATE TABLE parted {COLUMNS} PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (500);
            CREATE TABLE high PARTITION OF parted DEFAULT""")
        self.subscribe()

    def on_both(self, sql):
        self.subscriber.rows(sql)
        self.publisher.rows(sql)

    def name(self, prefix):
        return f"{prefix}{next(self.numbers)}"

    def making(self, publication):
        return f"""CREATE PUBLICATION {publication} FOR TABLE marks, {", ".join(self.published)}
                   WITH (publish_via_partition_root);"""

    def alter(self, action):
        self.subscriber.rows(f"ALTER SUBSCRIPTION s {action}")

    def refresh(self):
        self.alter("ENABLE")
        self.alter("REFRESH PUBLICATION")

    def subscribe(self):
        self.publication = self.name("p")
        self.publisher.rows(self.making(self.publication))
        self.subscriber.rows(f"""
            CREATE SUBSCRIPTION s CONNECTION '{publishers.conninfo_of(self.publisher.server)}'
            PUBLICATION {self.publication} WITH (binary = {self.chance.random() < 0.5})""")
        assert not self.settle()

    def start_afresh(self):
        self.subscriber.rows("DROP SUBSCRIPTION s")
        self.publisher.rows(f"DROP PUBLICATION {self.publication}")
        self.subscriber.rows(f"TRUNCATE marks, {', '.join(self.published)}")
        self.left = []
        self.subscribe()

    def write(self, session, chance):
        statements = [chance.choice(WRITES).format(
            t=chance.choice(self.published), id=chance.randrange(990), n=chance.randrange(1000))
            for _ in range(chance.randint(1, 4))]
        try:
            session.execute(f"BEGIN; {'; '.join(statements)}; COMMIT")
        except (psycopg.OperationalError, psycopg.IntegrityError):
            with contextlib.suppress(psycopg.OperationalError):
                session.execute("ROLLBACK")

    def write_some(self):
        with self.turn, self.publisher.connect() as session:
            for _ in range(5):
                self.write(session, self.chance)

    @contextlib.contextmanager
    def writing(self):
        def keep_writing(chance):
            while not done.is_set():
                with self.publisher.connect() as session:
                    while not session.closed and not done.wait(0.005):
                        with self.turn:
                            self.write(session, chance)

        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            writer = pool.submit(keep_writing, random.Random(self.chance.random()))
            try:
                yield
            finally:
                done.set()
        writer.result()

    def unique_row(self, table):
        return f"INSERT INTO {table} (id, spare) VALUES ({2000 + next(self.numbers)}, 'unique');"

    # Steps.

    def fall_behind(self):
        self.alter("DISABLE")

    def crash_publisher(self):
        self.publisher.crash()

    def crash_subscriber(self):
        self.subscriber.crash()

    def cut_the_stream(self):
        self.publisher.rows("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")

    def fill_a_disk(self):
        ends = [end for end in (self.publisher, self.subscriber) if "full_disk" in end.faults]
        with self.chance.choice(ends).full_disk() if ends else contextlib.nullcontext():
            time.sleep(self.chance.random())  # The fault's length. Any will do.

    def add_a_column(self):
        self.on_both(f"""ALTER TABLE {self.chance.choice(self.published)}
                         ADD {self.name("c")} int DEFAULT 7""")

    def publish_a_table(self):
        table = self.name("t")
        self.on_both(f"CREATE TABLE {table} {COLUMNS}")
        self.publisher.rows(self.unique_row(table))
        self.published.append(table)
        self.publisher.rows(f"ALTER PUBLICATION {self.publication} ADD TABLE {table}")
        return table

    def add_a_table(self):
        self.publish_a_table()
        self.refresh()

    def take_a_table_out(self):
        """PostgreSQL drops the waiting changes of such a table."""
        if len(self.settled) > 3 and isinstance(self.subscriber, BatonEnd):
            with self.turn:
                self.left.append(self.settled.pop())
                self.published.remove(self.left[-1])
            self.publisher.rows(f"ALTER PUBLICATION {self.publication} DROP TABLE {self.left[-1]}")
            self.refresh()

    def swap_the_publication(self):
        self.publisher.rows(self.making("successor"))
        self.write_some()
        self.publisher.rows(f"""DROP PUBLICATION {self.publication};
                                ALTER PUBLICATION successor RENAME TO {self.publication}""")

    # Hazards.

    def write_with_no_publication(self):
        self.publisher.rows(self.chance.choice(["", "COMMIT; BEGIN;"]).join([
            f"BEGIN; DROP PUBLICATION {self.publication};", self.unique_row("plain"),
            self.making(self.publication) + "COMMIT"]))

    def name_a_newer_publication(self):
        self.alter("DISABLE")
        self.publisher.rows(self.unique_row("plain"))
        older, self.publication = self.publication, self.name("p")
        self.publisher.rows(f"{self.making(self.publication)} DROP PUBLICATION {older}")
        self.alter(f"SET PUBLICATION {self.publication} WITH (refresh = false)")

    def forget_to_refresh(self):
        self.publisher.rows(self.unique_row(self.publish_a_table()))

    def replace_a_table(self):
        self.publisher.rows(f"""CREATE TABLE successor (LIKE plain INCLUDING ALL); DROP TABLE plain;
            ALTER TABLE successor RENAME TO plain;
            ALTER PUBLICATION {self.publication} ADD TABLE plain; {self.unique_row("plain")}""")

    def put_a_disk_back(self):
        ends = [end for end in (self.publisher, self.subscriber) if "going_back" in end.faults]
        with self.chance.choice(ends).going_back() if ends else contextlib.nullcontext():
            self.publisher.rows(self.unique_row("plain"))
            self.await_mark()

    def convert_a_column(self):
        self.publisher.rows(self.unique_row("plain")
                            + "ALTER TABLE plain ALTER spare TYPE text USING spare || '!'")

    def replace_a_column(self):
        self.publisher.rows(self.unique_row("plain")
                            + "ALTER TABLE plain DROP spare; ALTER TABLE plain ADD spare text")

    def hazards(self):
        """Those that the manual says this pair notices."""
        found = [self.write_with_no_publication, self.name_a_newer_publication]
        if isinstance(self.subscriber, BatonEnd):
            found += [self.forget_to_refresh, self.replace_a_table, self.put_a_disk_back]
            if isinstance(self.publisher, BatonEnd):
                found += [self.convert_a_column, self.replace_a_column]
        return found

    # The verdict.

    def await_mark(self):
        """Returns the error, if it stops instead."""
        def failures():
            return self.subscriber.rows("""SELECT apply_error_count + sync_error_count
                                           FROM pg_stat_subscription_stats""")[0][0]

        def outcome():
            if (self.subscriber.rows(f"SELECT FROM marks WHERE n = {mark}")
                    and self.subscriber.is_following()):
                return [None]
            if failures() > before + 1 and (error := self.subscriber.lasting_error()):
                return [error]

        mark = next(self.numbers)
        self.publisher.rows(f"INSERT INTO marks VALUES ({mark})")
        before = failures()
        self.alter("ENABLE")
        return wait_until(outcome, "it has caught up or stopped")[0]

    def settle(self):
        if error := self.await_mark():
            return error
        for table in "marks", *self.published, *self.left:
            ours, theirs = (sorted(end.rows(f"SELECT md5(to_jsonb(t)::text) FROM {table} t"))
                            for end in (self.subscriber, self.publisher))
            is_equal = ours == theirs
            assert is_equal, f"it is following, but {table} differs"
        self.settled = list(self.published)

    def compare_and_settle(self):
        """PostgreSQL keeps no trace of what a dropped publication had, so that takes a proof."""
        assert not self.subscriber.rows(
            "SELECT relation::text FROM baton_compare_subscription('s') WHERE NOT is_equal")
        return self.settle()

    def play_round(self):
        steps = self.chance.choices([
            self.fall_behind, self.crash_publisher, self.crash_subscriber, self.cut_the_stream,
            self.fill_a_disk, self.add_a_column, self.add_a_table, self.take_a_table_out,
            self.swap_the_publication], k=4)
        hazard = self.chance.choice(self.hazards()) if self.chance.random() < 0.7 else None
        if hazard:
            steps.insert(self.chance.randint(0, len(steps)), hazard)
        with self.writing():
            for step in steps:
                print(step.__name__)
                try:
                    step()
                except psycopg.errors.ObjectNotInPrerequisiteState as error:
                    assert "another table has taken the name" in str(error)
                self.write_some()
        error = self.settle()
        if (not hazard and self.swap_the_publication in steps and "made anew" in str(error)
                and isinstance(self.publisher, PostgresEnd)):
            error = self.compare_and_settle()
        print("->", error or "following")
        if error:
            has_differed = "could not find the row" in str(error) or "duplicate key" in str(error)
            assert hazard and not has_differed, error
            self.start_afresh()


@needs_own_mounts
@pytest.mark.parametrize("pair", PAIRS)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_follower_is_right_or_stopped(start_cluster, start_postgres, pair, seed):
    with contextlib.ExitStack() as stack:
        start = {"postgres": lambda: PostgresEnd(start_postgres()),
                 "node": lambda: NodeEnd(start_cluster(replicas=0), stack),
                 "cluster": lambda: ClusterEnd(start_cluster())}
        trial = Trial(*(start[kind]() for kind in pair.split(" to ")), f"{seed} {pair}")
        for _ in range(ROUNDS):
            trial.play_round()
