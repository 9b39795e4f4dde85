# A simulated client never finished

Found by CI, at commit 8534102b.

**Showed.** Seed 4 of `ClusterSimulationTest.serializableTransactionsHaveASerialOrderThroughFlipsAndFaults` ended with "waited in vain for the clients". Its history had no other complaint.

**Open, and not traced.** The seed passes at 5034c4fd, but no commit between the two was aimed at it, and any change moves a seed's order of events. So take it for a hang that is still there. Replay it at 8534102b with `-Dsimulation.first=4 -Dsimulation.count=1`, and print the clients' stacks.
