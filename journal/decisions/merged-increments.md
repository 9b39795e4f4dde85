# Merging increments

Turns have been replaced by [commits in one piece](one-piece-commits.md). Commit c0b366e6 has their code and their model.

The sharing described here was [removed](../bugs/transactions/merged-increments.md). Turns still use the fourth option.

**Problem.** A transaction holds a row from its update until its commit is durable, so a busy row takes one over that time however many
clients there are. PostgreSQL has the same limit. At 3 ms a round trip it is about 50 transfers a second, and it held Ledgerline to 40,000
statements a second on a fleet that served 246,000 without transfers.

**Options.**

1. *Store amounts, and let readers add them.* Commits need no order. But the row under an amount may be in a file, so laying the tail over
   the files would take I/O, and the flush, the export and every check against history would have to learn it. Not built.
2. *Add at the commit, on the writers' chains.* A transfer's two tables may have different writers, and a proxy submits it. Two proxies
   can reach the log in another order than the chains', and each such race rejects all that follows. Not built.
3. *Add at the commit under a short lock, for a whole group.* While one commit is under way, a proxy collects the transactions on the same
   tables, and commits them as one entry. Built, and last seen in 2c4a176.
4. *The catalog adds.* A part carries the row as its writer saw it, and the amounts. The catalog remembers the total of each column that was
   lately added to. If one is newer than the part's base, it stores the right value beside the row. Built in 4ddea71, and kept.

The third gained only where many transactions shared a proxy and a pair of tables. Ledgerline pairs a busy table with any other, over 22
proxies, so its groups were of one. The fourth has the first one's freedom from order, and what is stored is still whole rows. Additions pass
each other in the catalog's window of keys as the links of one chain do, and conflict with every other write. Totals are kept by row id, since
two keys with one hash would otherwise share a total.

Transactions a second on one pair of merging rows, with `pgbench` on machines a few milliseconds apart. One run each, on two fleets whose
lone clients made 29 and 35 transfers a second:

| | Groups: 32 clients, one proxy | The catalog adds: 33 clients, three proxies | 300 clients |
| --- | --- | --- | --- |
| Transfers | 678 | 790 | 4,615 |
| With three single updates to four transfers | 528 | 1,145 | |
| And one upsert in eight | 146 | 1,249 | 4,660 |

One proxy and one pair of tables is the best case for groups. Without merging, the second fleet made 49 transfers a second.

**Keeping constraints.** An answer of `UPDATE 1` must not become a violation at `COMMIT`. The writer sums the open amounts down and up, and
takes an increment only if the row is valid at both ends. That proves the values between only if the valid ones form a range, so a column
with a check such as `<> 5` is never merged. Nor is an amount with more decimals than the column, since rounding half away from zero makes
it depend on the row's sign. The engine still computes the new row in its own dialect; the amount is the difference.

**Reading after adding.** A transaction that reads must have the row alone, and the others can now commit without asking the writer. Waiting
for them to end would deadlock two that add to one row and then both write another. So the writer commits a barrier, which has the catalog
reject their seals, and they come back to wait. It costs a commit, and only when a row is shared.

`testing/model/increments.pml` checks all this with a crash, a writer that hears late and a catalog that forgets. It shows that a transaction whose locks are granted
again must be alone on the row: the new writer may have given its headroom away.

**Why not by default.** Programs use an increment as a mutex for what follows, and it also fixes the order of their later locks. Adding the
increments before any read restores the first, but two transactions that then write other rows in opposite orders can deadlock where
PostgreSQL would not. So it stays a setting. Other tables [take turns](write-round-trips.md).
