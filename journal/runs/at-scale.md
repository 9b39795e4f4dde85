# The peak day with all its rows, and a thousand nodes

## The questions, written before the machines were borrowed

[The last runs in three zones](three-zones.md) had a tenth of the rows, and no writes in batches. Their move failed. One machine cannot say:

1. With all the rows, what rate do the same 120 cores hold? We predict that the busiest row fills near 65,000/s.
2. What slows the first seconds of a move, when every hop crosses a network?
3. Does a move go on rightly through a lost zone, a restart of every node and a power cut on all catalog members?

That takes 128 cores with five catalog members, and 48 for six generators.

## The questions for a thousand nodes

The last such run is [four releases old](thousand-machines.md). A small cluster cannot say:

4. Do batches work when each of 200 proxies has 690 engine nodes to send to, and a batch holds one statement?
5. What rate holds on the ordinary day, through a move? We predict that the busiest row fills near 20,000/s, as before.
6. Is every answer right while proxies are frozen and cut off, the leader dies, and 5% of the machines fail at once?

Five nodes share each machine of 3 cores, so that takes about 680 cores with the generators.

## The questions for the next size

The busiest row now [passes groups](../decisions/groups-at-a-row.md), the fee row's [batches are screened](../decisions/fee-row-budget.md), and a move keeps to the clients' waits.

7. With twice the proxies and half as many engine nodes again, does the rate follow? We predict 90,000/s while nothing moves, with the fee row as the limit.
8. At two thirds of that, is every statement served through a move, a lost zone and a restart of every node?

That takes 220 cores, and 72 for nine generators. A third more machines are started, and those whose hosts withhold the most time are given back at once.
