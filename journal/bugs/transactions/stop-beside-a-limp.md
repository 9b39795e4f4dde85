# A planned stop lost locks if the engine's other nodes limped

Found by: a developer, tracing [`lock-through-waves`](../waits/late-simulation-failures.md).

**Showed.** In the simulation, `FOR UPDATE NOWAIT` got a row that an open transaction had updated, while its writer left on purpose. Three seeds of three did so.

**Cause.** A sound node that stood aside was preferred to a limping one. So the leaving node passed its locks on, while proxies went on sending it the table's requests.

**Fix.** `Fleet` chooses a node that stands aside only if no other is usable.

**Cost.** A node that joins beside a limping one takes its tables up to three seconds later.

**Test.** "a stop beside a limping peer" in `ClusterSimulationTest.aLimpCostsNoLockAndNoLongWait`.
