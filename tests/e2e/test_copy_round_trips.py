"""What COPY writes loads as the same values, and tells no more than a query would."""

import pytest
from psycopg import errors


@pytest.fixture
def session(standalone):
    with standalone.connect() as session:
        session.execute("CREATE TABLE t (value text)")
        yield session


def write(session, sql):
    with session.cursor().copy(sql) as copy:
        return b"".join(map(bytes, copy))


def load(session, options, *chunks):
    with session.cursor().copy(f"COPY t FROM STDIN ({options})") as copy:
        for chunk in chunks:
            copy.write(chunk)
    return [value for value, in session.execute("DELETE FROM t RETURNING value")]


@pytest.mark.parametrize("options, value, loaded", [
    ("FORMAT text", "\ufeffa", "\ufeffa"), ("FORMAT csv", "\ufeffa", "\ufeffa"),
    ("ENCODING 'GB18030'", "\ufeffa", "\ufeffa"), ("ENCODING 'SJIS'", "¥100 表¥", "\\100 表\\"),
    ("ENCODING 'WIN1258'", "a\u0301", "a\u0301"), ("ENCODING 'EUC_JP'", "\uff5e", "\uff5e")])
def test_a_value_survives(session, options, value, loaded):
    data = write(session, f"COPY (SELECT '{value}') TO STDOUT ({options})")
    assert load(session, options, data) == [loaded]
    assert load(session, options, *(bytes([byte]) for byte in data)) == [loaded]


@pytest.mark.parametrize("encoding, value", [("EUC_JP", "¥"), ("LATIN1", "\U000e0067"),
                                             ("WIN1255", "\ufb2a")])
def test_a_character_that_would_not_survive_is_refused(session, encoding, value):
    with pytest.raises(errors.UntranslatableCharacter):
        write(session, f"COPY (SELECT '{value}') TO STDOUT (ENCODING '{encoding}')")


def test_a_range_of_keys_needs_more_than_other_columns(session):
    session.execute("CREATE TABLE card (number text PRIMARY KEY, holder text); CREATE ROLE clerk; "
                    "GRANT SELECT (holder) ON card TO clerk; SET ROLE clerk")
    with pytest.raises(errors.InsufficientPrivilege):
        write(session, "COPY card (holder) TO STDOUT (KEY_BELOW '35')")


def test_only_the_owner_can_load_generated_values(session):
    session.execute("ALTER TABLE t ADD size int GENERATED ALWAYS AS (length(value)) STORED; "
                    "CREATE ROLE clerk; GRANT ALL ON t TO clerk")
    with session.cursor().copy("COPY t FROM STDIN (KEEP_GENERATED)") as copy:
        copy.write(b"a\t9\n")
    assert write(session, "COPY t TO STDOUT (KEEP_GENERATED)") == b"a\t9\n"
    with pytest.raises(errors.InvalidColumnReference):
        write(session, "COPY t (value) FROM STDIN (KEEP_GENERATED)")
    session.execute("SET ROLE clerk")
    with pytest.raises(errors.InsufficientPrivilege):
        load(session, "KEEP_GENERATED", b"a\t9\n")
