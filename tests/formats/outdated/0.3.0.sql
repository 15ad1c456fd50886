-- 0.3.0 gave MSK a summer time.
CREATE TABLE call (id int PRIMARY KEY, at timestamptz, zone text,
                   local timestamp GENERATED ALWAYS AS (at AT TIME ZONE 'msk') STORED);
CREATE INDEX ON call ((at AT TIME ZONE zone));
INSERT INTO call SELECT n, '2010-07-01 00:00 UTC'::timestamptz + n * interval '1 hour', 'MSK'
FROM generate_series(1, 300) n;
