# One log entry a turn

**Problem.** Half of a write's processor time was spent in the catalog: 400 to 570 µs over three members. Applying a commit takes each of them under 10.

**How we knew.** The members' profiles are flat, and are mostly the price of an entry: three syncs, four packets and about ten wake-ups.
At 3,000 commits a second most entries held one commit.

## The rule

The leader leaves a *turn* between entries (`Turns`). Each simpler rule had a victim:

| Rule | Who would suffer |
| --- | --- |
| A fixed turn | Everyone on an idle machine, where the time that it saves is worth nothing |
| A turn that grows with the rate of commits | Eight clients in a closed loop, who make a high rate on an idle machine |
| One that grows with the machine's load | A script of single inserts beside a heavy query, which would get one row a turn. And 200 clients in a closed loop, whose entries are large anyway. |

We reasoned these out and did not build them. The turn now grows from nothing at 15% load to 2.5 ms at 65%. It is at most 0.5 ms for each other command that
an arriving one usually finds, and it ends once 16 are waiting. A member with a machine of its own is seldom that busy, and so adds no wait.

Some batches are *hurried*. They wait only above 65% load, and for at most 1 ms. A proxy's are, since the queue for a busy row may be behind them.

So is the batch that takes the last of a client's four places. The first version missed that: four small batches could sit out a turn, while the 180 commits that would have ended it waited in the engine.
On 32 cores, 200 inserting clients fell from 37,600 to 23,600 a second. That was one run each, of builds that differed in much else, so this is a likely cause and not a proven one.
With the catalog alone, on a machine that was badly overloaded, turns cost 64 clients in a closed loop 19, 0 and 9% of their rate before this rule, and 8, 1 and 4% with it.
It has a price. In one window each of those runs, turns saved 22% of the time of 3,000 random commits a second without it, and 9% with it.

## Measured

Before any batch was hurried, we ran three members and the load on four cores of a crowded machine, with G1 and 40,000 tables. Commits arrive at random from two clients. We told the leader what load to assume,
and changed that every two seconds in the same processes. Cells are the members' µs for each commit in three windows, idling and compilers included, and then the median wait.

| Commits/s | No turns | Turns of up to 0.9 ms | Up to 2.5 ms |
| --- | --- | --- | --- |
| 3,000 | 690, 552, 503; 1.1 ms | 522, 427, 479; 1.5 ms | 299, 235, 300; 2.4 ms |
| 15,000 | 147, 146, 136; 1.9 ms | | 119, 79, 114; 2.3 ms |

The price falls on a few hurried clients of a full machine. In single windows, eight in a closed loop went from 4,500 to 3,100 commits a second. One went from 590 to 540 and 200 stayed at 42,000, which is within the noise.

## A fixed turn under load

Under the main job these turns hardly ever ran their length. Every transfer's commit came from a proxy and was hurried, an engine's four places were soon taken,
and 16 commands gather in 2.7 ms at 50,000 statements/s. A prototype with a turn of 4 ms for everyone took 21 to 25% off the catalog. The rule is now as near to that as its victims allow:

| Change | Who is spared, and how |
| --- | --- |
| The turn is 4 ms from 40% load on, and ends at 64 commands | Light load: it is still nothing below 15%, and 0.5 ms for each usual companion |
| It also ends once three quarters of the largest recent crowd are waiting | Closed loops. Their crowd is their number, and the rest can send nothing. Random arrivals seldom reach the mark, since a crowd includes the entry that is being replicated. |
| A proxy's commit is hurried only if someone waits for its locks | A busy row's holders. The first waiter may sit out one turn, and the next holder is hurried. |

A client's last place still hurries, so a turn ends once one client has sent four batches. Twelve places were tried. In the simulation a relay then sent the leader more packets than its test allows,
and some commits waited 50 ms when the leader made way. Four batches are 8 ms of one loop's rounds.

## The sync

A C program, 1,000 syncs each, two runs. Cells are µs of processor time.

| Append | Growing the file | Over zeros | Over zeros, `O_DIRECT` |
| --- | --- | --- | --- |
| 400 bytes | 154, 141 | 115, 150 | 99, 100 |
| 12 kB | 241, 246 | 111, 101 | 83, 89 |

Direct writes gain too little for their rules of alignment. But only appends of up to 8 kB had zeros written ahead, and a busy log's are larger. The limit is now 32 kB.
Members also start their files at different sizes, since starting one takes four more syncs.

## The roofline

An entry cannot cost less than its three syncs and four packets, about 400 µs here, and a commit adds about 10. That is 35 µs for each of 16 commits. Two hundred clients in a closed loop reach 35 to 50.
Random arrivals stay at two or three times that, because most commits still travel to the leader in a packet of their own.

| To spend less | Why not |
| --- | --- |
| Feed one follower at once and the other in batches | By the profile it would save a quarter of an entry's cost. A turn that is a third longer saves as much, and does not make every commit wait for one follower's pauses. |
| Have clients hold commits back for half a turn | Each would wait twice, and the proxies' rounds already make bursts. A loop now sends a burst's commits together. |
| Sync on the network thread | It saves two wake-ups a member, but read points would wait for the disk. |
