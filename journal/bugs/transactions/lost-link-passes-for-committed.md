# A rejected write's row passed for committed

**Seen.** Once, in about 170 million statements [on many machines](../../runs/at-scale.md#through-faults), a credit of 943 was acknowledged once and applied twice, within one second.
The table's writer was starved of processor time, with queues of seconds, and writes were being given up at their deadline.

**Cause.** When a link of a writer's chain is rejected, `Head.endChain` forgets the chain's rows, and counts a disturbance so that readers look again. It did the first, then took an id for the next chain, and only then counted.
A writer that is the partner of a piece has read rows without noting their links. Before it seals them, it asks whether any is still on its way, and whether there was a disturbance. Between those steps of `endChain` both answers were no.
So the piece committed a row that included the rejected write, which was then sent again.

The gap is usually a few microseconds. But the partner wakes on the same outcome as the thread that ends the chain, and ids come from a monitor, where a virtual thread may go back to the end of a long queue.
a4f7e0ac has the same code.

We found this by reading. A tester then had a copy of the old build spoil one link in ten, so that the catalog rejected them. On real processes 21 of 21,098 writes were applied twice, and every client was told of success.
With the cure none of 13,028 was, though that copy also slept inside the gap. The run on many machines kept no record that could prove that it had this cause.

**Cure.** The id comes first, which also covers its throwing. The count now rises before and after the change, and a reader that began while it was odd counts as disturbed.

**Test.** `HeadTest.aLostLinksRowNeverPassesForCommittedWhileItsChainEnds` holds the ids' monitor while a chain ends.

**A like gap.** A link's rows show just before the link is listed, and `Head.drain` read the list without the lock. So it could return while a row that the partner had read was still on its way.
That needs a statement that has lost its locks, and was never seen in a run. `drain` now takes the lock, which `HeadTest.drainingWaitsForALinkWhoseRowsAlreadyShow` checks.
