# One wrong clock spoilt reads of the past at other times

**Showed.** The catalog leader's clock was ten seconds off for one second. `as_of` a time outside that second then showed later rows, or lacked earlier ones.

**Cause.** Commits got the leader's raw time, and a stray one counted at the time that it named.

**Fix.** Members tell each other their clocks. The leader uses its own while it is within 100 ms of most members', and otherwise the nearest time that is.

**Tries.** Telling stray times from the log alone was rejected: a step back looks the same whether it begins an error or corrects one.
At first each answer replaced the last. A model tester showed that a follower's pause then made the times of a leader that is ahead jump and fall back. A slow answer now widens nothing, and time goes back only if the leader's own clock is behind its last commit.

**Cost.** Eight bytes in each member's report. If most members' clocks are set back, as on one machine, the times that come twice are still ambiguous.

**Test.** `WrongClockTest`.

Found by: a model tester of the promises under faults.
