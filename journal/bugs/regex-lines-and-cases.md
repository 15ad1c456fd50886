# Regular expressions took a newline for [^x], and a final sigma for a sigma

**Found by** an independent tester (a model).

**How it showed.** Under the `n` flag a negated bracket expression still matched a newline. `~*` matched
letters that are a third form of the pattern's, such as the final sigma or the Kelvin sign.

**Cause.** Both are RE2's rules.

**Fix.** Such a text, or pattern, goes to the stepper, which follows PostgreSQL's rules. An escape or a range
in the pattern that names such a letter was missed at first, and now counts too.

**Test.** `tests/sql/cases/types/regex_lines_and_cases.case` and `odd_cases_and_styles.case`.

**Cost.** Those searches use the slower matcher, and `~*` looks through its text once more. Not measured.
