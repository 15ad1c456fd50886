# A record refused an outer join's NULL

**Found by** an independent tester (a model).

**How it showed.** `rowvar := recordvar`, `RETURN NEXT recordvar` and a column list got 23502 for a NOT NULL domain.

**Cause.** A packed record names only base types, so each field was checked again.

**Fix.** A record variable lends its own shape, which has the domains. A column list does not check a NULL. Telling the
function the domain was rejected, since a definer would then run its caller's checks. Storing the value still checks it.

**Test.** `tests/sql/cases/values/outer_joins_in_records.case`.
