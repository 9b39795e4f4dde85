# Merging increments

**Problem.** A transaction holds a row from its update until its commit is durable, so a busy row takes one over that time however many
clients there are. PostgreSQL has the same limit.

**Options.**

1. *Store amounts, not rows,* and let readers add them. Commits would need no order at all. But every reader of a change, the flush, and the
   Iceberg export would have to look up the row under it, and the stored format would change. Not built.
2. *Add at the commit, on the writers' chains.* A transfer's two tables may have different writers, and a proxy submits it. Two proxies
   can reach the log in another order than the chains', and each such race rejects all that follows. Not built.
3. *Add at the commit under a short lock.* Simple, but still one commit at a time for the row: at best twice the rate.
4. *The same, for a whole group.* While one commit is under way, a proxy collects the transactions on the same tables. It has their amounts
   summed and sealed, and commits them as one entry. The row is held once for the group, which grows with the load.

The fourth was chosen. Nothing stored changes, and the catalog checks the group like any commit. A group gets one attempt, and after a
flip or a failure its members commit one by one, so no retry logic is shared.

**Keeping constraints.** An answer of `UPDATE 1` must not become a violation at `COMMIT`. The writer sums the open amounts down and up, and
takes an increment only if the row is valid at both ends. That proves the values between only if the valid ones form a range, so a column
with a check such as `<> 5` is never merged. Nor is an amount with more decimals than the column, since rounding half away from zero makes
it depend on the row's sign. The engine still computes the new row in its own dialect; the amount is the difference.

`testing/model/increments.pml` checks this with a crash. It shows that a transaction whose locks are granted again must be alone on the
row: the new writer may have given its headroom away.

**Its limit.** A group forms only within one proxy, among transactions on the same set of tables. With 64 clients on one pair of rows and two
proxies, a commit carried 15 transactions. But Ledgerline pairs a busy table with any other, so on 74 machines with 22 proxies its groups
stayed small, and it still collapsed on busy rows at 50,000 statements a second. One group for all tables would lock them one round trip at a
time. The next design should group by the busy row, at its writer.

**Why not by default.** For a transaction that arrives in one piece nobody could see that the update did not block, so merging looked free
there. It is not. Programs use an increment as a mutex for what follows, and it also fixes the order of their later locks. Adding the
increments before any read restores the first, but two transactions that then write other rows in opposite orders can deadlock where
PostgreSQL would not. So it stays a setting.
