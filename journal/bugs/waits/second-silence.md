# A frozen proxy's lock was freed after two silences

**Showed.** The simulation's drill of a frozen proxy stalled for 2,329 ms with one seed of 189, where the manual promises a little over a second.
That seed had stopped showing it a few commits later, so both causes were found by reading, and then brought about by hand.

**Causes.** A writer asks each proxy about the transactions that are over 200 ms old, one question at a time, and waits a second for the answer.

- After a silence, only the transactions that it had asked about lapsed. A younger one went into the next question, and that took another second. This had been the guess.
- A flip during the silence gave the lock to a writer that had asked nothing yet, and so began a second of its own. Nobody had guessed that.

**Fix.** A silence lapses every transaction of that proxy which was open through most of it. A former writer passes the lapse on to its successor.
The successor ignores that if the proxy has just answered it, since the former writer may be the one that is cut off.

**Test.** `Silences`: "young holder", with and without a flip. Both took over 1.5 s before.
