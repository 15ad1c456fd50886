"""Random foreign keys and unique constraints, deferrable or not, and transactions that try them."""

from collections.abc import Iterator
from random import Random

TIMINGS = ("", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED", "INITIALLY DEFERRED")
ACTIONS = ("NO ACTION", "NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL")


class Constraints:
    """A statement changes one row, unless the order of its rows cannot matter."""

    def __init__(self, random: Random):
        self.random = random
        self.pick = random.choice

    def key(self) -> int:
        return self.random.randint(1, 5)

    def references(self, name: str, parent: str) -> str:
        return (f"CONSTRAINT {name} REFERENCES {parent} ON DELETE {self.pick(ACTIONS)} "
                f"ON UPDATE {self.pick(ACTIONS)} {self.pick(TIMINGS)}")

    def change(self) -> str:
        one, other, value = self.key(), self.key(), self.pick((self.key(), self.key(), "NULL"))
        return self.pick((
            f"INSERT INTO p VALUES ({one}, {self.pick((value, 'NULL'))})",
            f"INSERT INTO c VALUES ({one}, {value}, {other})",
            f"DELETE FROM {self.pick('pc')} WHERE id = {one}",
            f"UPDATE {self.pick('pc')} SET id = {other} WHERE id = {one}",
            f"UPDATE {self.pick('pc')} SET up = {value} WHERE id = {one}",
            f"UPDATE p SET id = {other}, up = {value} WHERE id = {one}",
            f"UPDATE c SET n = {value} WHERE id = {one}",
            "UPDATE c SET n = 6 - n"))

    def step(self) -> str:
        names = self.pick(("ALL", "ALL", "k", "u", "k, u"))
        child = f"INSERT INTO c VALUES ({self.key() + 5}, {self.key()}, NULL)"
        parent = self.pick(("DELETE FROM p", f"UPDATE p SET id = {self.key()}"))
        parent += f" WHERE id = {self.key()}"
        if self.random.random() < 0.7:
            return self.change()
        return self.pick((
            f"SET CONSTRAINTS {names} DEFERRED", f"SET CONSTRAINTS {names} IMMEDIATE",
            f"WITH first AS ({parent}) {child}", f"WITH first AS ({child}) {parent}",
            f"SELECT * FROM c WHERE n = {self.key()}", "ROLLBACK TO outer_work"))

    def statements(self) -> Iterator[str]:
        yield "DROP TABLE IF EXISTS c, p"
        yield f"CREATE TABLE p (id int PRIMARY KEY, up int {self.references('s', 'p')})"
        yield (f"CREATE TABLE c (id int PRIMARY KEY {self.pick(('', *TIMINGS))}, "
               f"up int {self.references('k', 'p')}, "
               f"n int CONSTRAINT u UNIQUE {self.pick(TIMINGS[1:])})")
        if self.random.random() < 0.5:
            yield "CREATE INDEX ON c (up)"
        yield "INSERT INTO p VALUES (1, NULL), (2, 1), (3, NULL)"
        yield "INSERT INTO c VALUES (1, 1, 1), (2, 2, 2), (3, 2, 3)"
        for _ in range(5):
            yield f"BEGIN ISOLATION LEVEL {self.pick(('READ COMMITTED', 'REPEATABLE READ'))}"
            yield self.change()
            yield "SAVEPOINT outer_work"
            for _ in range(self.random.randint(0, 5)):
                # If the step fails, so does the next SAVEPOINT, and the step is undone.
                yield from ("SAVEPOINT step", self.step(), "SAVEPOINT step", "ROLLBACK TO step")
            yield from ("COMMIT", "SELECT * FROM p", "SELECT * FROM c")
