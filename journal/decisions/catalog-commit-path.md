# A commit's way through the catalog

Each follower had one append in flight, every member synced on its Raft thread, and each commit was announced by a message of its
own, which was answered. So a commit often waited for two syncs in a row, and a slow disk held up heartbeats.

## What changed

- Appends go out without waiting for answers, and a thread of its own syncs whatever has gathered. Only an acknowledgement waits for it.
- An append or an answer is handled on the network thread that read it, for up to a fifth of that thread's time ([later half](one-busy-table.md)). Beyond that the
  member's thread takes over, since bursts then share a wake-up.
- A commit is announced with the next append or heartbeat.
- Small appends overwrite zeros that were written ahead. A sync of 300 bytes on ext4 then took 93 to 102 µs and 36 to 41 µs of CPU,
  against 148 to 217 and 55 to 89.

## Measured

`testing/benchmarks/catalog.sh`, without polling, on two virtual machines of 8 cores that each ran all three members and the load.
The second was about half as fast. Single runs of 10 s.

| Commits/s, beside eight times the read points | Before: p50 ms | After | Before: members' µs a statement | After |
| --- | --- | --- | --- | --- |
| 313 | 1.1; 2.0 | 0.8; 1.4 | 216; 374 | 217; 328 |
| 3,125 | 3.5; 4.7 | 1.0; 1.1 | 65; 74 | 86; 82 |
| 18,700 | 7.0; 9.8 | 2.3; 4.0 | 13; 14 | 14; 16 |

The p99s ranged from 1 to 500 ms for the same build and say nothing: the heaps were still growing, which stalls these machines.
Two, four or eight entries open at once made no difference that showed through that. We kept four.

## The wrong guess

We expected fewer hand-offs to halve the CPU of a commit. It did not fall. Waiting had been batching: commits that no longer wait for
each other each pay for their own packets and sync. At 2,500 single-row updates a second a follower spent about 90 µs on its network
thread and 50 µs syncing, for about one wake-up of each. What is left is the price of a packet and a sync on a sleeping processor.

| To spend less | Why not |
| --- | --- |
| Feed only a majority at once, and the others in batches | Not built. It would save about a quarter, but each pause of the chosen follower would be a pause of all commits. |
| Ask one witness for a read point, in turns | Built: 207 against 217 µs, and 83 against 86. Large clusters use it, since their followers' packets add up. |

## Ids and keys

At 120,000 commits a second, 500,000 positions are four seconds, and a commit that must be resolved later than that has an unknown
outcome. The limits decide outcomes, so changing the constants would change what stored logs mean, and would cost small clusters half a
gigabyte. The leader therefore appends a command that makes both four times as large, once it has seen the rate that needs it.
