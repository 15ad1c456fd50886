# Values without a type tag

**Problem.** Every layer of SQL passes values, and the night's money columns are `numeric(18,2)`.
A sum over 20,000 balances has to cost a few nanoseconds a row, and still be exact.

**Chosen.** A value is two words: a payload, and a form (NULL, inline or bytes) with a length or a
scale. The plan knows the type. Because the form says whether there are bytes, copying, spilling and
packing into an array need no type at all. A numeric is an int64 mantissa and a scale; operations
try that, then 128 bits, then GMP. MPFR computes logarithms and powers.

**Set aside on paper, not built.**
- Typed column vectors, as analytic engines have. They would suit SIMD, but a statement on one row
  would pay for vectors, and each kernel would be needed once for each physical type.
- PostgreSQL's base-10,000 digit arrays for every numeric. Each addition would allocate.
- A binary layout for jsonb. It is kept as canonical text, so json and jsonb share every operator
  and a dump prints it without work. The price was that `->` parsed the whole document, until
  [a directory](repeated-work.md#jsonb) was stored after the text.

**What was wrong at first.**
- `sum(numeric)` began each group at scale 0, so every group's first value took the slow path. A
  profile of `recent_activity.sql` put that at about 20% of the query. Comparing or adding numerics of
  different scales, as in `amount > 500`, had the same fault. All now rescale inline in 64 bits.
- `upper` and `lower` changed only ASCII, on the reasoning that collation is C. A case run against a
  UTF-8 PostgreSQL showed `upper('é')` differing, and users would expect `É`.
- The shortest digits that read back as the same float are not always PostgreSQL's: it prints
  `1e23` as `9.999999999999999e+22`, avoiding a decimal that lies exactly between two floats.

**Check.** A one-off script compared 72,100 random expressions with PostgreSQL 15, in text and
binary. Numeric arithmetic, roots, logarithms and powers, and timestamp and interval arithmetic,
showed no difference. The 674 that differed were almost all `to_char` padding in odd patterns, and
damaged date and interval strings that one side refused and the other read. `docs/types.md` lists
those kinds.
