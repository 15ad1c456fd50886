# A page server that was stuck or kept crashing never had its shards rebuilt

**Found by** an independent tester (a model).

**How it showed**: With a full disk under light load, or a restart every 2 s after a failed write, its shards
stayed a copy short.

**Cause**: A stalled server was given up only once it was also 256 MiB behind, which stood in for telling it
from an idle one. And each new process started the clocks again.

**Fix**: The clock now runs only while the server is behind the saved log, so any lag counts. A process
inherits it from one that never got level, until it is level itself or has lasted 10 s.

**Test**: `Placing.AStuckServerIsReplacedHoweverLittleItLacks` and
`Fetching.ARestartEndsNoStallUntilTheServerIsLevel`.

**Cost**: A server that is restarted twice before it has caught up may have its shards rebuilt without need.
