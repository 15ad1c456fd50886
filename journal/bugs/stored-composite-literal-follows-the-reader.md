# A stored composite literal followed its reader

**Found by** an independent tester (a model).

**How it showed.** A default with a time in a composite stored another hour in each time zone.

**Cause.** Such literals stayed text, and were read when they ran.

**Fix.** A cast of a ROW gives its untyped fields their types when it is bound, parameters too. A literal with a date or time is stored in ISO form.
Text that 0.4.0 stored is still read by each session, since its author's settings are not known.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
