# A simulated client never finished

Found by CI, at commit 8534102b.

**Showed.** Seed 4 of `ClusterSimulationTest.serializableTransactionsHaveASerialOrderThroughFlipsAndFaults` ended with "waited in vain for the clients". Its history had no other complaint.

**Cause.** The test was wrong. A replay at that commit showed a write that waited for a row of a transaction whose client had ended its work. That client's last statement had failed inside a savepoint, and it only rolls back as it begins the next transaction.
PostgreSQL too keeps the locks from before the savepoint. In the same replay, `ROLLBACK TO` succeeded on that connection, and the waiter ended within a second of its logout.

**Fix.** A client logs out after a failure inside a savepoint. At first all clients did so as they stopped, but a model tester, as second reader, saw that this could hide a lock that is wrongly kept. The workload, the seeds and the limit are unchanged.
