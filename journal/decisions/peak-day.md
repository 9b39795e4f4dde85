# Checking the peak day's payments

The ordinary day's checker needs no order: every write is a sum, and an answer must equal the acknowledged writes plus some subset of those under way.
Payments return their balances, and hundreds may be under way on the fee row at once. Almost any balance is then the sum of some subset, so that check would pass nearly anything.

| Option | Verdict |
| --- | --- |
| Sort the fee row's returned balances, and check that each differs from the last by its own fee | Finds a lost update, but a payment in doubt leaves a gap that must be guessed. Says nothing of the other accounts. |
| Give each account a counter that payments return | Gives every order, but adds a column that real ledgers lack |
| Replay the saved entries by their serial ids | Chosen |

A payment draws its entries' ids while it holds all three accounts. So on PostgreSQL the ids are the serial order, and a server that gives another order is wrong in a way that
clients can see. The replay needs no search, and takes payments in doubt from the table. It checks each returned balance and id, that no account is overdrawn, that a
payment answered before another was sent comes first, that each decline was due, that a key pays once, and the closing balances.

It runs at the end, so a run keeps about 200 bytes for each payment. One generator sends all payments, since it must know them all.

`BenchCheckerTest` passes all styles on PostgreSQL, and catches eight kinds of tampering by triggers there.

## Untidy payments

The first generator sent only perfect payments, which made 9,000 a second while ordinary ledgers made a few hundred. So by default it now sends what they do, and `--tidy` gives the old best case.

| Question | Choice |
| --- | --- |
| What checks a payment that is rolled back? | It was told its entries' ids while it held its accounts, so the replay gives it a turn too. Its balances must fit there, and nobody else may get those ids. Only checking that it left no row would pass a dirty read. |
| What checks the triggers? | The replay works out each account's history, with each payment's `now()`, and compares a digest of it with the table's. Keeping the rows would double the generator's memory. |
| How do the tables come to be on different engines? | A timer flips one of the four each second, and the migration leaves them out. Flipping them in turn before the migration would have split them for three seconds of a long move. A migration that moves related tables together must not hide the cost. |

`BenchCheckerTest` has eight more kinds of tampering for these. The first audit passed three of them: an overdraft in a payment that was rolled back, one in a payment that lacked its parent,
and a stamp that reached the history but not the account. It still does not check what a failed payment was told before its error.

The audit asks more than Turntable promises in one case. After a failure, [two holders of a lock may both get answers](../../docs/sql/transactions.md#flips-and-failures) until one commits.
If the one that drew its ids later is rolled back, its balances lack the other's fee, and the audit calls them wrong. This is reasoned, and has not been seen.
It is not excused, because the generator cannot tell it from a lock that a planned flip has lost.

## Details

A client that sends literals does not use `PreparedStatement` for a transaction in one piece. We expect pgJDBC to cut a text with parameters at its semicolons, and to send each part as a
string of its own; that was not traced.

A read in a transaction is timed through its `COMMIT`. It stays on a virtual thread, so its lateness covers only the start, where a transfer's covers the whole transaction.
