# Following a live PostgreSQL

**Problem.** A company could get in only by stopping its writers for a whole dump and restore.

## Choices

None of the rejected options was built or measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where it runs | In the controller, as a client of the proxies. Flips, retries and drift checks then apply unchanged, and the statement path gains one setting. | Inside a proxy's executor, which saves a hop but needs a session with no client, and a way to choose one proxy |
| How it logs in | By SCRAM, with a password derived from the cluster's secret | Storing an administrator's password |
| Where the position is kept | In a table, changed by compare-and-swap in the transaction that has the rows. That also fences a second controller. | An entry of the catalog, whose every change all proxies must fetch |
| The copy's snapshot | A temporary slot's. Each table records that position, and earlier changes to it are skipped. | The lasting slot's snapshot, which is lost with its connection, so that a fault would repeat every table |
| Applying | All that has arrived becomes one transaction, with each row written once | A statement for each change, which is a round trip for each |

Net changes can break a unique key where the source's order does not, as when two rows swap values. After any error that is not a fault, the same
transactions are applied again one change at a time. That also finds the very transaction that cannot be applied, and commits all before it.

PostgreSQL starts a stream at the slot's position without a word, if that is past the one asked for. So the source is told only of positions that are
stored here, and a slot that is ahead of ours stops the subscription.

`C.UTF-8` sorts as `C` does, but is refused too, because `upper` and `ILIKE` differ.

## Speed

The first measurement applied 6,000 to 7,000 of pgbench's transactions a second, and at 5,000 the lag touched 1.06 s. About half the processor time was the writer's.
A batch was two dozen updates of 256 rows, and each is run over all that its transaction has changed before.

| Lists | The writer's time for each transaction, in two alternating rounds |
| --- | --- |
| 256 rows | 62 and 64 µs |
| 256, sorted by key | 46 and 36 µs |
| 2,048 (chosen, once half of one can be filled) | 33 and 17 µs |
| 2,048, sorted | 20 and 20 µs |

Sorting added no clear gain to the longer lists and cost the controller 5 to 8 µs, so it was left out.

pgbench has no sequences, which hid the cutover's real cost: 301 of them made the pause 3.1 s on an idle source. Now only those that have moved are written during the pause.
Under load it was still 2.4 s, because nothing is applied while the first pass copies sequences, and one catch-up left its own backlog. So the work is repeated until a round takes under a second: 1.5 s.
