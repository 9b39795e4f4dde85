# Disks that hung a second apart ended all reads

**Showed.** The leader's disk filled or hung, and within a second a follower's. The leader resigned, nobody could store a vote, and reads and logins got `40001`.

**Cause.** A sync counts as hung only after a second, and an idle disk never does. So the follower still looked quick. A leader cannot take its term back.

**Fix.** Before it resigns, the leader appends an empty entry, and waits until a majority of the others has stored it. A member that is nearly full does not count as quick.
A disk that fails in the few milliseconds between that entry and the vote still has the old effect.

**Cost.** One commit and one tick of 50 ms for each resignation.

**Test.** `SlowDisksTest.readsGoOnWhenMostDisksHangInTurn`.

Found by: a model tester of the catalog's members.
