# Work that was repeated for each row or call

Profiles of reports on 1.2 million payments. The method is [that of the plans](planner-rewrites.md). "Before" ran on 160,000 rows by mistake, so the ratios to PostgreSQL,
on the same rows each time, are what can be compared. The changes landed together, but each query meets mainly one.

| Times as fast as PostgreSQL | Before | After | Change |
|---|---|---|---|
| Days in a named zone | 1.5 | 8.1 | The last name is remembered, and so is a zone's offset for spans of 12 days |
| `date_trunc` in a zone, and `extract` | 1.3 | 5.6 | The same |
| `to_char` | 1.8 | 4.1 | A pattern's fields are looked up once a batch |
| Division, rounding and `stddev` | 3.0 | 3.7 | A quotient's scale is found without printing its operands |
| Three percentiles | 0.75 | 1.9 | One sort, with short keys for `numeric` |
| Two `count(DISTINCT)` | 4.2 | 12 | A hash table, and a sort only for what it has no room for |
| `->>` on 300,000 documents | 0.75 | 0.96 | Bit masks |
| `@>` | 0.71 | 1.1 | The same |

## jsonb

| Option | |
|---|---|
| Skip strings eight bytes at a time | 0.73 and 0.79, so no gain. Strings are short, and the cost is in branches that depend on the text |
| **Masks of quotes and brackets for 64 bytes, and test only the keys with the right first letter** | Chosen. An escape before the key sends it the old way |
| A binary tree of offsets, as PostgreSQL has | Not built. Every operator would need a second form, and a dump would have to print it |
| **The text, and after it a directory of its children** | Added in format 4, for all but short values. Only lookups know of it, and a value without one is still right |

| CPU, ms | Masks | Directory | PostgreSQL 18 |
|---|---|---|---|
| Sum of a field: 200,000 documents of 9 keys | 31 | 19 | 41 |
| 40,000 of 61 keys | 39 | 14 | 37 |
| `@>` | 56 | 25 | 53 |
| Copying the table | 244 | 495 | 166 |

So a write pays for it, since the directory is made from the text each time.

## Columns of packed leaves

A scan rebuilt rows from a packed leaf, and then took values out of them. Now it reads the columns. In turns in one process, five runs each, CPU ns a row of TPC-H's `lineitem`:

| | From disk: rows | Columns | Cached, mostly packed: rows | Columns |
|---|---|---|---|---|
| Sum of one column | 106 to 123 | 75 to 101 | 58 to 110 | 49 to 76 |
| Three columns, with a filter | 133 to 156 | 117 to 147 | 69 to 106 | 76 to 116 |
| Two short texts | 118 to 169 | 109 to 147 | 74 to 109 | 71 to 95 |
| Seven columns, two of them texts | 214 to 274 | 234 to 265 | 176 to 220 | 202 to 225 |

0.3.0 took 214 to 240 for the first from disk. Most of that gain is the packed form's own.

The first version was slower than rows. It read eight bytes for each NULL bit, and so decoded the neighbouring columns too, and it copied the leaf's text.
Text gained nothing even then, so a scan that wants any is left to rows. The guess of 3 to 5 times was wrong because a leaf has only about 110 of these rows: its descent, its checksum
and its cold cache lines cost more than decoding it. The next gain is in taking many leaves for one descent.
