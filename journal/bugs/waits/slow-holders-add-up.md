# Waits behind the sessions of a slow proxy added up past ten seconds

Found by: a developer, writing a test for two known issues that had none.

**Showed.** Ten clients of one proxy each update a row four times, with pauses of 100 ms. In the simulation, a sound proxy's client waited 13 s behind them if their proxy's links took 100 ms,
and 24 s if it was stopped for 600 ms again and again.

**Cause.** Each holder had the lock for over a second, and passed for a client that keeps it, so the wait did not count. A holder counted as held up only if its waits exceeded the rest of its time.
And a stop between two statements looked like the client's pause.

**Fix.** A step that waits for 50 ms or more counts three times. While a proxy's own timers show that it keeps stalling, which they also do if it lacks a processor, every holder that was active in the last two seconds is held up.

**Cost.** A wait behind a long, busy transaction on such a proxy ends in `40001` after 9 s. One behind an idle client, or behind one long statement, still lasts.

**Test.** `ClusterSimulationTest.aLimpCostsNoLockAndNoLongWait`. Of 24 mixes of delays, stops and pauses, one still passed ten seconds: 11.2 s with links of 40 ms, where the clients' own pauses made up 8 s.
It was not tried on a real overloaded machine.
