# The brake on passwords delayed honest clients, and could be outrun

**Found by** an independent tester (a model).

**How it showed.** A pool of 200 connections retried an old password. Another user's logins from that address took ten seconds, and the pool got 18 verdicts a second in place of two.

**Cause.** Mistakes were counted by address alone. So that nobody could be locked out, every login got its verdict after ten seconds, however many waited.

**Fix.** Mistakes are counted for each address and user, and at a tenth of the weight for the address, which still slows a guesser who tries many users. A login that gets no turn in ten seconds
is refused without a verdict. The counts are exact, where addresses with one hash used to share one.

**Test.** `tests/pgwire/guess_brake_test.cpp`, and `test_many_guesses_at_once_get_only_two_verdicts_a_second`.

**Cost.** While one address floods a node with wrong passwords for a user, that user's right logins from that same address may be refused. No brake can avoid that and keep its pace:
a verdict that every patient login gets is one that every patient guess gets.
