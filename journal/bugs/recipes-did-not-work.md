# HAProxy's settings passed no client, and the deployment named an old package

**Found by** an independent tester (a model).

**How it showed.** Under Debian's defaults every login through HAProxy failed. The first command of a deployment named the package of 0.5.0. The repair's `UPDATE` missed rows that had become NULL, and the package's manual had dead links.

**Cause.** No test ran those lines. The check of links, and the script that rewrites them, both missed a link with a title.

**Fix.** `mode tcp` and long timeouts, a pattern for the package, `IS DISTINCT FROM`, and titles in both patterns.

**Test.** `tests/e2e/test_recipes.py` and `tests/e2e/test_install.py`.
