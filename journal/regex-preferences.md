# Which match a regular expression gives

`regexp_match('fee 125', '(.*?)(\d+)')` gave `125` as its second group, and PostgreSQL gives `1`. RE2 has two rules:
Perl's, and the longest match with Perl's groups. PostgreSQL has a third. The first quantifier decides whether the whole
match is the longest or the shortest, and each part then takes as much or as little of it as it prefers.

| Option | Result |
|---|---|
| Perl's rule for any pattern with a lazy quantifier, as before | Wrong ends and wrong groups |
| An engine of our own | Right, but it gives up RE2's speed and its bound on time for every pattern |
| RE2 finds the ends, and we choose among them | Chosen |

The shortest end is found by doubling and halving a limit. Groups are divided by asking RE2, for each boundary in order
of preference, whether both sides match. That can take quadratic time, as it can in PostgreSQL, so it is done only for
patterns with alternatives, lazy quantifiers or repeated groups, and it obeys a cancel. `~` and its kin never need it.

All of 20,000 generated calls agree with PostgreSQL 15:

    BATON_PATTERNS=20000 /usr/bin/python3 -m pytest tests/differential/test_patterns.py -k match
