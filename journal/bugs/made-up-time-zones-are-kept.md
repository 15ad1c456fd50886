# Time zones that clients made up were kept for good

**Found by** an independent tester (a model).

**How it showed.** Using every offset from UTC took about 180 MB that never came back. One query could also
use up the thousand rules that a node allowed, and a role whose own zone was a rule could then not log in.

**Cause.** Abseil keeps every zone that it has loaded, and offsets and POSIX rules were loaded through it.

**Fix.** `types::TimeZone` is a plain value that holds an offset or a rule itself, and evaluates it. Only the
system's named zones, a fixed set, go through Abseil. The limit on rules is gone.

**Test.** `test_offsets_from_utc_are_not_kept` and `test_any_number_of_zones_can_be_given_by_rules` in
`tests/e2e/test_kept_memory.py`. `tests/sql/cases/types/zone_rules.case` checks the rules themselves.

**Cost.** A zone takes about 80 bytes in place of 8. Speed was not measured.
