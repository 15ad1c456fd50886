# MSK, vectors in arrays, and a variance's last decimal

Three differences from PostgreSQL were reported. Each was the edge of something larger.

| Reported | The whole kind | Fix |
|---|---|---|
| `2011-03-27 02:30 MSK` was an hour out | MSK was read as Moscow's zone, so every summer before 2011 was an hour out, in both directions. A time of day with MSK was refused, and so were 48 other abbreviations of that kind | An abbreviation has the offset of its last use in its zone, or else of its first. `date_trunc` takes the zone itself, as PostgreSQL does |
| An array of `int2vector` had two dimensions | `ARRAY[...]` with or without a cast, `ARRAY(subquery)` and `array_agg` | A type that has an array type of its own is an element. `array_agg` gets 0A000: PostgreSQL fails there too |
| A variance's 1,000th decimal | Squares were rounded to 16,383 decimals and limited to 131,072 digits, which PostgreSQL's are not | Only the last division rounds, and only the result is limited |

24,000 generated variances, deviations, averages, roots and quotients with extreme scales had 524 differences from PostgreSQL 15 and 18, and now none.
Roots are now taken in integers, since binary floating point cannot decide a tie such as `sqrt(25e-2002)`.

`AT TIME ZONE` and `sqrt` are immutable, so the upgrade checks what is stored from them. It leaves out constant zones other than MSK, or every index
by local date would cost a scan.
