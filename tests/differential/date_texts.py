"""Texts that are nearly dates: real spellings with a part changed, and parts in any order."""

from random import Random

SPELLINGS = (
    "2026-01-31", "2026-1-5 04:05:06.789", "1/8/1999", "01/02/03", "1999-Jan-08", "08-Jan-99",
    "January 8, 1999", "8 Jan 1999 4:05 PM", "19990108", "990108", "1999.008", "J2451187",
    "January 8, 99 BC", "19990108T040506", "2026-03-08T02:30:00Z", "Wed Dec 17 07:37:16 1997 PST",
    "2003-04-12 04:05:06 America/New_York", "2026-01-31 23:59:60-08:00", "12.17.1997 07:37",
    "04:05:06", "04:05 AM", "040506", "040506-08", "04:05:06+05:30", "24:00:00", "epoch",
)
PARTS = (
    "0", "1", "05", "12", "13", "31", "60", "99", "123", "2026", "0405", "040506", "20260131",
    "-", "/", ".", ":", ",", " ", " ", " ", "+", "T", "Jan", "sept", "Mon", "am", "pm", "bc", "utc",
    "est", "+02", "-0330", "04:05", "2026-01-31", "{", "}", "x",
)


def date_text(random: Random) -> str:
    if random.random() < 0.3:
        return "".join(random.choices(PARTS, k=random.randint(1, 7)))
    text = random.choice(SPELLINGS)
    for _ in range(random.randint(0, 2)):
        at = random.randint(0, len(text))
        text = text[:at] + random.choice(("", *PARTS)) + text[at + random.randint(0, 2):]
    return text
