# Where a crowd of slow reads waits

**Problem.** With 9,000 connections and three times the load that fits, some tries took over 10 s, and the cluster served a fraction of what it can.

**How we knew.** A default cluster on three cores of a busy machine, with key reads, keyed writes and 30% dashboards over 50,000 rows. So take only the ratios.
Traces of the slowest tries showed three causes.

1. Places lapse after 50 ms, so the gate let in more than the cluster could serve. The dashboards then stood in the engines' queues for turns. Each woke its proxy every
   50 ms, was probed twice a second, and woke on its engine every 100 ms. Dashboards fell from about 630 a second to 100.
2. That filled the proxy's own pool, in which a statement stood for up to 3.7 s. Its place lapsed meanwhile, and let another in.
3. A read waited for its turn until the deadline itself. Its refusal then stood in that pool, or met a collection of 1.2 s.

## Options

| | Verdict |
| --- | --- |
| Keep the place while an engine's queue holds the statement | Not built. Heavy statements would take every place, and stop the same role's short ones. |
| Have a full engine refuse at once | Not built. [Refusals come straight back](admission.md), and each costs a plan, a read point and a request. |
| Keep reads back in the proxy, in a line for each node, role and plan (`SlowReads`) | Chosen. A waiter has one timer and no probes, and waits only for its like. |

A line forms only from reads that have had no answer for 50 ms, so others pay for one look at an empty map. A read that is seen to work or sleep gives its place up.

## What each change gained

One run each, of 6,000 statements a second for 16 to 24 s. The machine's other load varied fourfold between them.

| | Tries over 10 s | Longest | Dashboards a second, at the worst |
| --- | --- | --- | --- |
| Before | 40 | 10.8 s | 96 |
| The lines alone | 24 to 75, in three runs | 11.0 to 13.0 s | 140 to 196 |
| Also: no lapse while short work waits for a thread, and waits that end 1.5 to 3 s before the deadline | None | 9.4 s | 75 |

The first guess was that the lines would be enough. They were not, since causes 2 and 3 remained. The minute-long drill gave 42 tries over 10 s on a4f7e0ac, the longest of 11.8 s, and
then none, the longest of 9.1 s.

**What is left.** The rate of dashboards still falls on so small a machine. Short statements go on being served, the dashboards gather every connection, and refusing one here costs a plan and a read point.

## One row's queue

Writers that wait for a row keep no places, but 8,000 of them behind one open transaction took 1.3 cores in wake-ups and probes. In a crowd each now looks up to five times less often, and they took 0.7.
Their number is still not limited: PostgreSQL lets every one wait, and a wait in the proxy would hide deadlocks.
Those that got `40001` behind the open transaction never reached its queue. Each keeps its place for 50 ms, so of 8,000 that came at once, 3,496 waited out the proxy's 3 seconds. At 400 a second all 8,000 waited, and went through.
