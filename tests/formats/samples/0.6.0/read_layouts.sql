-- What a sample of layouts.sql, and its dump, must give.
SELECT count(*), sum(balance), md5(string_agg(apart::text, ',' ORDER BY id)) FROM apart;
SELECT count(*), md5(string_agg(id || ' ' || amount, ',' ORDER BY id)) FROM as_they_came;
SELECT amount FROM as_they_came WHERE id = md5('77')::uuid;
SELECT sum(amount) FROM as_they_came WHERE made < '2026-01-01 01:00Z';
SELECT reloptions FROM pg_class WHERE relname = 'as_they_came';
SELECT attstorage FROM pg_attribute WHERE attrelid = 'apart'::regclass AND attname = 'note';
SELECT pg_get_indexdef('covering'::regclass);
