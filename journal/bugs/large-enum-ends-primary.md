# A write to a published table with large enums ended the primary

**Found by** an independent tester (a model).

**How it showed.** With two columns of a 5,000-label enum, one INSERT tripped the log's limit on a record. Its
retry ended the next primary.

**Cause.** The table's shape is one log record, and it had every label for every column.

**Fix.** Labels have left the shape ([how](stream-enum-labels.md)). What remains is names, and a shape that
still does not fit, which takes over a thousand enum columns with the longest names, gets 54000.

**Test.** `tests/sql/ddl/publication_test.cpp`, `EnumsOfTheLargestSizeCanBePublished`.

**Cost.** As there.
