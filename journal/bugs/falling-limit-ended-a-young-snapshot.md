# A limit that fell ended a snapshot that kept next to nothing

**Found by** an independent tester (a model), who tried to break the first fix.

**How it showed.** Other data filled the disk. With a snapshot of 270 MB, the limit ended two that kept 400 kB.

**Cause.** A quiet writer's version page stays open for a sixteenth of the limit as it is then, and keeps all later pages. The limit then fell to a twentieth of that.

**Fix.** The span goes by the least that the limit can become, which is the reserve.

**Test.** `RetentionTest.ALimitThatFallsSparesAYoungSnapshotWithAQuietWriter`.

**Cost.** More pages are closed half empty. On a small disk the placed shelf has fewer lanes.
