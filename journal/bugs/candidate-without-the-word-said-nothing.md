# A candidate without the operator's word said nothing

**Found by** the simulation (`NorDoesAReplacedMachineThatGoesOnRunning`, seed 228), in unreleased code.

**How it showed.** The best voter restarted after `baton recover` had spoken to it. The others went on proposing it, it refused each epoch, and no
node showed a reason for 25 s. An operator had nothing to act on.

**Cause.** A candidate had just begun to require the operator's word itself. Only a leaderless voter said why there was no election.

**Fix.** Such a candidate shows what is missing too.

**Test.** That seed, unchanged.

**Cost.** None.
