"""What a change stream sends of generated columns."""

from test_change_stream import CREATE_SLOT, changes_of, consumer_on, take


def test_a_generated_column_is_sent_only_if_it_names_the_row(standalone):
    standalone.psql(f"""
        CREATE TABLE t (id int GENERATED ALWAYS AS (n + 1) STORED PRIMARY KEY,
                        twice int GENERATED ALWAYS AS (n * 2) STORED, n int);
        CREATE PUBLICATION p FOR TABLE t; {CREATE_SLOT}""")
    standalone.psql("INSERT INTO t (n) VALUES (5)")
    with consumer_on(standalone) as consumer:
        assert changes_of(take(consumer.start("s", "p"))) == ["I t id=6 n=5"]
