# The catalog hid row security and domains

**Found by** an independent tester (a model).

**How it showed.** `pg_tables.rowsecurity` was always false. `information_schema` misdescribed domains, composites, bit strings and exclusion
constraints.

**Cause.** Those views were older than the features.

**Fix.** They know them.

**Test.** `tests/sql/cases/schema/newer_features_in_views.case`.
