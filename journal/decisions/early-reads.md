# Starting a read before its read point

**Problem.** A key read took three round trips in a row: the client's, the read point and the engine's. Leases and plain caching are
ruled out, so the read point must stay. It need not come first.

## Which versions to run on

| Option | Wasted when | Chosen |
| --- | --- | --- |
| The versions of this proxy's last read point | Anyone has written the table since this proxy last read it. By estimate one Ledgerline read in five, at any rate | No; not built |
| The newest that the engine has seen, accepted if equal to the read point's | A commit falls between the leader's answer and the engine's read | Yes |
| The same, accepted if equal or newer | Only when the engine is behind | No |

The last is tempting, since a newer committed version is a legal answer for one table. But the read point also vouches for
definitions, rights and quarantines, and says nothing about a version after it. And the writer learns of a commit one hop after the
leader, so it is mostly behind, not ahead.

An engine reads its newest version only under the definition that it was last opened or committed with. Otherwise a stale plan
could decode new files as the old types, and cache the result.

## Where it sits

The first sketch ran the statement through the drift guard twice. Instead the early request is only a head start: binding, rights,
routing and the guard all run at the confirmed read point as before, and `Reading` takes the request over if it is the one that it was
about to send. An early error is never shown; the statement is run again.

Drivers send Parse, Bind and Execute together, and the read point is taken at Parse, before the parameters are read. With 40,000 tables
that is most of a prepared client's traffic. So Parse looks at the Bind that waits behind it.

## A table that is being written

Key reads at 1,000/s, beside single-row updates of the same table, on a machine with a load average over 100. That stretches the
window in which a commit can fall, so a quiet one should do better.

| Updates offered a second | Reads in two trips | Run twice |
| --- | --- | --- |
| 1 | 92% | 0% |
| 100 | 81% | 9% |
| 300 | 64% | 12% |
| 1,000 | 48% | 14% |
| 3,000 | 24% | 11% |

The rest sat out, or ran out of time. A wasted run costs engine time and next to no wait, as it overlaps the read point. At tens of
thousands of commits a second on one table nearly every try will miss, and one read in 33 tries. To gain there, the leader has
to say whether the *key* was written.

## Asking about the key

With a commit in every round trip, the simulation counted 3 trips for a key read, and 4 in a transaction.

| Option | Outcome |
| --- | --- |
| The engine says whether the key changed | Not built. It would need a read point of its own, which is the very trip to be saved. |
| Each read point lists the keys of a busy table's last versions | Not built. Every reader would pay for every write. |
| The proxy asks about one key, and the leader looks in the window that it keeps for conflicts | Not built. A table and a whole hash need two numbers, and batches and relays merge lists of single ones. |
| The same, with 20 bits of the hash in one number, and 65,536 buckets that hold the position of their last write | Chosen: 2 trips, and 3 in a transaction. |

The leader answers with the oldest version that has the key's last write, the table's last unlisted write and its present definition. The early rows count if
they are from that version or a later one, up to the read point's. They then *are* the read point's rows. Only a statement whose table has lately overtaken it asks.
It covers reads by a primary key of integers, text or UUIDs.

The first count showed no gain. The test read the same keys twice, so the result cache seemed to have them, and nothing started early.

## Checks

`EarlyReadsTest` holds the read point until the engine has answered, and then writes, flips, renames or revokes. With the comparison of
versions weakened to accept older ones, 23 of 40 seeds of the cluster simulation failed.
