# Reads of the past went wrong after clocks were set back, or through a proxy with a wrong clock

Found by a model tester of the promises under faults.

**Showed.** With commits at the hours 10, 20, 15 and 16, a read as of 25 lacked the last two. A commit's own time could show a moment long after it. A proxy whose clock was behind refused recent times.

**Cause.** The nearest earlier tick of the whole log counted. The proxy judged the future and the retention by its own clock.

**Fix.** The log is divided where its time falls by over a second. A commit's time means that commit's part. A time that two parts ran through gets `22023`, and the hint to use a commit's. The catalog's clock judges the future and the retention.

**Tries.** A clock that never goes back was rejected. After a step back it names times that never were, and one step forward would spoil all later ones.

**What stays.** The log cannot tell an idle spell from a jump. A time that came twice, with no commit in the minute after one of them, shows one of its moments. Both are "that time", and no commit's time is among these.

**Cost.** Two commits with the same millisecond, one in each round, are both refused.

**Test.** `WrongClockTest.afterAllClocksAreSetBackNoTimeLacksEarlierCommits`, `PastTest`.
