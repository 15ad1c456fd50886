# A procedure that had committed got an error

**Found by** an independent tester (a model).

**How it showed.** A timeout or cancel came while a procedure's last `COMMIT` waited for a voter. The payment was saved, and the
`CALL` got 57014.

**Cause.** The wait puts a cancel back for a statement that goes on, and the procedure looked for it at once. Its commit never
told `HeldReplies` of an effect that no rollback undoes.

**Fix.** It does now, and each commit puts off cancels for a new second. Two simpler rules fail. With one second from the first
commit, as for `setval`, a long job's last commit still gets the error. With a new second and nothing else, a loop of commits can
never be stopped. So from a second after its first commit, a statement looks for a cancel just before each further one.

**Test.** The first three tests in `tests/pgwire/replies_of_bodies_test.cpp`. The second guards against the fix, and passes
without it.

**Cost.** A cancel can reach a procedure that commits up to two seconds late.
