# Rehearsing before serving

A [cold node](../bugs/waits/cold-nodes.md) carries a fraction of its rate. A warm-up in memory had failed, as it reached no session, socket or log.

| Where to rehearse | Verdict |
| --- | --- |
| On hidden tables of the real cluster | Not built. Every view, counter, backup and id would have to leave them out, and one miss would show. |
| In a whole private cluster inside each node's process | Not built. Each process would compile every role, and the driver too. |
| In a scratch cluster where each starting node plays its own role, and one more process the rest | Chosen. It shares no catalog with the real one, so it can have no effect. |

A proxy was started beside a warm cluster, and at once got 500 of pgbench's transactions a second, for 3 s. All shared four cores of a busy machine. The ways alternated.

| | `node start`, s | Median, ms | p99, ms |
| --- | --- | --- | --- |
| Neither | 4, 4 | 24, 10 | 386, 332 |
| The JDK's cache alone | 3, 3 | 3.0, 3.7 | 214, 235 |
| Rehearsal alone | 18 | 2.0 | 25 |
| Both | 14, 14 | 1.9, 2.2 | 55, 27 |

`up` of 13 nodes on those cores took 20 s with neither, 12 s with the cache, and 21 s with both, in one run each. Rehearsals have since been given overtime on slow machines, which adds up to 4 s.

## Statements sent together

The promise check sends a hundred updates in one string from its first second. On four cores, where it asks for eight, seed 810802 had three of them refused at the deadline, and two with a cache and a rehearsal.
My guess that warm code would be enough was wrong: four seconds on so few cores play only a few hundred scenes, and the strings still took 4 s when warm. Each of their round trips queued behind seventy other clients.

Transactions in one piece need no such trips, but ended at 64 statements. With a new cluster on one core, sixty strings of 64 updates took 4.0 s, and sixty of 100 were all refused. The limit is now 150, which is about what one deadline spans.
That seed then had no refusal, and its longest string took 3.9 s. The limit's gain was not measured without the rehearsal.

## What went wrong on the way

- Nodes that waited for the rehearsing catalog dialled it so often that each used 2 s of processor time. They now wait quietly for a member's port.
- A port that was free when chosen was taken by an outgoing connection before its node listened. A bound socket now reserves it.
- The scratch cluster took ports that the system picked, though a local cluster promises to stay within its hundred. It now takes unused ones of those, and its processes claim them with file locks.
- One node of a new cluster once left without having rehearsed, probably because it signed up too late. The director now waits up to 5 s for the whole cast.
- Nodes from the release archive could not start once the checkout that made it was gone. A cached class gives the library's old place as its code source, or none. Its resource gives the right one.
- The names of time zones were read once, so a rehearsal would have fixed the JDK's in place of the cluster's. They are read again when rules are installed.

## Compilers on a crowded machine

With 13 nodes on five cores, a rehearsal played under 300 scenes. The threads' times showed why: the optimising compilers had most of the machine. Their low priority does not help,
since each node is a session of its own, and Linux shares the processors between sessions first. The machine was shared and busy, so only the ratios count.

| | Scenes played | `up`, s | Compilers' time under load, s | Statements served in 56 s, offered up to 4,300/s |
| --- | --- | --- | --- | --- |
| The JDK's defaults | 275, 247 | 35, 35 | 148 | 124,000 |
| Less inlining | 1,015, 872 | 26, 27 | 84 | 164,000 |
| No optimising compiler | 1,505 | 21 | Not run | Not run |

Less inlining is now used where nodes outnumber the cores. What it costs a warm node was not measured, so larger machines keep the defaults.

## The cluster's own statements

Copying the busy shapes into the scratch cluster would need the real definitions and made-up parameters, and would leave the real caches empty. So proxies repeat real statements on a new engine node
instead (`Coaching`), as they already did on engine B before a move. That loads the tables too. It reaches a write's queries, but not its locks or its commit, which only the script rehearses. Its gain alone was not measured.

## Still open

Strings that cannot be pieces are not mended. With one `SET LOCAL` before the hundred updates, 49 of sixty failed at the deadline on one shared core. Without it none did, in one run each.

A wholly cold cluster is not at its full speed after four seconds. With the generator on the same four cores, it was offered 2,000 statements a second at once. It served about 700, 1,800 and 2,600 a second in its first three spells of ten seconds,
and the longest wait, with the generator's queue, was 18.9 s.

On one core of a busy machine, strings of a hundred updates were refused after up to 16.9 s. By reading, a starved proxy's queue for a thread passes for the request's own work once it adds up to 6 s, and puts the deadline off.
The cure would be to time that queue. The promise check with no faults kept every promise on five cores, with the seeds 830801 to 830805.
