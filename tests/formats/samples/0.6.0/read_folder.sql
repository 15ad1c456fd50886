-- What a sample's folder must give besides.
SELECT obj_description('books.accounts'::regclass, 'pg_class');
SELECT rolcanlogin, rolconnlimit, has_table_privilege('reporter', 'books.accounts', 'SELECT'),
       has_table_privilege('reporter', 'kinds', 'SELECT')
FROM pg_roles WHERE rolname = 'reporter';
SELECT subname, subenabled, subpublications FROM pg_subscription;
SELECT chr(get_byte(data, 0)) AS kind, count(*)
FROM pg_logical_slot_peek_binary_changes('consumer', NULL, NULL, 'proto_version', '1',
                                         'publication_names', 'ledger')
WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D') GROUP BY 1 ORDER BY 1;
