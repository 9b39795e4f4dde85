# Drills ran out of real time

Found by CI.

**Showed.** Three parts of `oneFaultStallsClientsOnlyBriefly` were ended after 360 s. One of them, run again with a core of its own, passed in 157 s.

**Cause.** Over thirty JVMs started at once, beside the other jobs. Even a run of two drills took 316 s.

**Fix.** Only six short runs go at a time, and each of those parts is now two. Drills, seeds and limits are the same. No second reader has checked this.
The limit now counts the JVM's processor time, and any time in which it stands idle (`WatchdogTest`), so other work cannot use it up.
