# Flips put off the deadline of a short write

**Showed.** On a crowded machine, an `UPDATE` of 5,000 rows took 10.15 s during a storm of faults. It usually takes 0.3 s. In another run such an upsert was refused after 10.14 s.
Other statements of the same storm ended within 9.25 s.

**Cause,** by reading. When a flip cuts a large write short, that attempt's time put the deadline off in full. But that time is only what was not seen to be a wait, and a brief fault passes for it.
Everywhere else such time earns nothing at first.

**Fix.** Pieces earn time only once they add up to 1.5 s. Doubting all of the first 4 s was the other option. A long write under constant flips would then have to work for half of its time, or be refused.

**Test.** `RetryBudgetTest.aShortWriteThatFlipsCutUpEarnsNothingButALongOneDoes`.

Found by: `turntable faults --seed 4647`.
