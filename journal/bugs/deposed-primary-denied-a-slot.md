# A deposed primary denied a slot

**Found by** an independent tester (a model).

**How it showed.** A replica that was cut off with the old primary said that a slot, made on the successor, did not exist.

**Cause.** A refusal waited until the slots' last change was saved, which it long had been. Nothing asked a voter.

**Fix.** Requests about slots and kept snapshots are answered through `answer_forwarded()`, which holds every answer and refusal until a voter has confirmed the primary.

**Test.** `SlotClaimTest.APrimaryThatNoVoterConfirmsDeniesNoSlot`.

**Cost.** A stream on a replica waits for one more round trip when it renews its claim, up to five times a second.
