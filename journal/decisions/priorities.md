# Priorities

**Problem.** Every queue served its arrivals in order. So a role's share of a full cluster was its share of the connections: overload took payments from 270 to 5 a second, and forty analysts took a query of 0.2 s to 12 s.

All figures are from single runs on three cores of a busy machine, with the load generator on the same cores. The important role sends 200 key reads and writes a second from 8 connections, timed from when they were due.

## Heavy queries

One `FairQueue` orders a proxy's places, the pools of threads and the turns at memory: by priority, and then role by role. The pools give a lower priority one turn in 16, or its locks would be held for good.
Forty clients of another role ran a grouped query over a million rows, on one proxy and one engine node.

| | p50, ms | p99, ms | A query of a million rows, ms |
| --- | --- | --- | --- |
| Calm | 1.9 | 6.8 | 70 |
| Beside them, at the same priority | 3.1 | 18.4 | |
| At a high priority | 2.8 | 12.2 | 97 |

A second run, on a default cluster and a busier machine, gave p99s of 17.9, 38.5 and 39.5 ms, and 100 against 132 ms. So most of the gain for short statements is the fair share's.

The table's last row also has the others' long reads at a low priority in Linux; that was not timed by itself. It is so only while a higher priority is about, since it [costs long work a third](memory-account.md) on a full machine.

## Three times the load that fits

The guess was that going first in those queues would do. It did not: traces showed 10 to 50 ms at every hop, in sockets, in the catalog and in Linux's run queues. None of those knows a priority,
and a few hundred statements in flight fill them all. A default cluster was offered 6,000 statements a second on 9,000 connections. About 2,000 fit.

| | Calm p50, ms | Overloaded p50 and p99, ms | Others served a second |
| --- | --- | --- | --- |
| Going first only | 9.3 | 3,470 and 5,290 | 1,070 to 1,970 |
| A trial: others get 6 places while any wait | 9.3 | 12 and 65 | 740 to 1,150 |
| `Throttle`, with steps of a fixed size, and the role arriving in mid-overload | 2.6 | 2,350 and 2,570 | 1,060 to 1,930 |
| `Throttle`, with steps by time, and the role there before | 2.4 | 16 and 117 | 840 to 1,210 |
| The same in its final form, on a busier machine | 3.3 | 31 and 161 | 690 to 1,250 |

A fixed number of places was rejected. After one burst, a load that fits in 48 places but not in 6 would keep its queue for ever. `Throttle` shrinks the places only while the higher priority is slower than it was without a crowd,
and gives up if that does not help. Its first form took five seconds to act, because slow statements give few samples. `ThrottleTest`'s model showed two more faults: giving up stopped halfway, and once that was mended, the calm time chased its own limit upward.

Giving up first went by the count of samples. One client of a high priority that turned from quick statements to sleeps of half a second then cut everyone else's writes to a third, on a proxy with room to spare.
The model held them back for 74 s, and for 324 s with statements of 1.9 s. Going by the clock, it is 12 and 20 s. Letting the places grow back between samples lost: at one length of statement the two balanced, and it never gave up.

**The target of twice the calm p99 is missed here under this load.** Refusing 1,800 statements a second, and sending them, still keeps the three cores busy. It has not been timed on a machine of the intended size.

## Rejected

| | Why |
| --- | --- |
| A setting for administrators only | A job could not then give way of its own accord. |
| The share of the role that `SET ROLE` names | A client could multiply its share. |
| Priorities in the queues for locks | A low transaction could wait for ever, with its other locks held. |
