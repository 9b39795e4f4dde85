# Replacing dead blob nodes in a small cluster

The controller gave up a blob node after 15 minutes, unless more than a tenth were down. So a cluster of fewer than ten never made its third copies again without a person.
The tenth stood in for two real questions, which `Spares` now asks: do the others have room, and was it a zone that failed?

| Option | Verdict |
| --- | --- |
| Always remove one node if three remain | Rejected. If it was the last of its zone, a group gets two members in one zone. A put is acknowledged with two copies, so that zone's loss could then lose it. The rest may also fill up, and then large writes fail, which the dead node alone did not cause. |
| Judge room by how full the file systems are | Rejected. Nodes may share one with each other and with anything else. |
| Work out the next placement, and ask each node what it holds and has free | Chosen. A node adds up its files' sizes only when a replacement is due. |

A running node that holds nothing is taken in only if the replacement needs it, since it may be one that an operator has just removed. A node that was given up and has come back is such a spare.

If two nodes of one group die together, the group gets a second copy and takes puts again. Its move ends only when one of the two answers, even with an empty disk, since either may hold a put that the third missed.
More than two at once, and more than a tenth, still count as a failure of the network.
