"""Nothing rebuilds a map of free pages from the trees."""

import psycopg
from expected import bug, known_issue
from test_damaged_pages import start_again

SECTOR_BYTES = 512
GROW = "INSERT INTO notes SELECT md5(i::text) FROM generate_series(1, 5000) i"


def header_of(sector):
    """The first 16 bytes of a page that is stored with LZ4, which are its position and number."""
    header, stream = bytearray(), iter(sector[2:])

    def length(start):
        more = start == 15
        while more:
            step = next(stream, 0)
            start, more = start + step, step == 255
        return start

    while len(header) < 16:
        token = next(stream, 0)
        header += bytes(next(stream, 0) for _ in range(length(token >> 4)))
        back = next(stream, 0) + 256 * next(stream, 0)
        if not 0 < back <= len(header):
            break
        for _ in range(length(token & 15) + 4):
            header.append(header[-back])
    return bytes(header[:16])


def damage_first_map(folder):
    path = folder / "pages" / ("0" * 16)
    data = bytearray(path.read_bytes())
    for offset in range(0, len(data), SECTOR_BYTES):
        header = header_of(data[offset:offset + SECTOR_BYTES])
        if any(header[:4]) and header[4:] == bytes(12):
            data[offset + 20] ^= 1
    assert data != path.read_bytes(), "the map was not found"
    with path.open("r+b") as file:
        file.write(data)


@known_issue("If no node can read a map of free pages, tables cannot grow and backups fail, though "
             "every row can be read")
def test_tables_grow_again(standalone):
    standalone.psql(f"CREATE TABLE notes (note text); {GROW}")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    damage_first_map(standalone.folder / "node0")
    start_again(standalone)
    assert standalone.rows("SELECT count(*) FROM notes") == [(5000,)]
    with standalone.connect() as session, bug(psycopg.errors.DataCorrupted):
        session.execute(GROW)
