# How drift is found

**Problem.** A wrong rewrite must be found before it reaches a payout, at about 1% of engine time, including in a statement
that is sent once a month.

## Who runs A's side of a witness check

The plan was for engine A and engine B both to run the witness tables. That stops working at the moment it matters most:
once A is off, a new shape could only be served unchecked or refused. Engine A is the binder and the kernel, and the proxy
links both to answer system views, so the proxy runs A's side itself. That also saves a request. Samples of real data still
need engine A, because the proxy reads no data files.

## Whether an unchecked read waits

The plan was to leave an unchecked read on A until its shape passed. After a move A's caches are cold, so that read would
pay for blob requests in order to avoid a check that takes about as long. Instead every shape is checked in the background
the second time that it is seen, while its table is still on A, and the few that reach B unchecked wait for the check. A
side effect is that B's compiler is warm before the first flip.

## What a shape's key covers

Hashing B's text was the obvious key, as it already has slots in place of names. It is wrong: a rule that drops `DESC`
gives two different statements one text, and the second would inherit the first one's pass. The key is a hash of A's typed
plan.

## Errors

First rule: rows on one engine and an error on the other is drift. A three-way run of 53,000 generated statements then
quarantined 23 shapes in which one planner evaluated an overflowing expression that the other skipped, as SQL allows. A
quarantine with A off is an outage, so a one-sided data error now counts only in a query that leaves no way around the
expression. The cost is that a hidden overflow inside a join or an aggregate goes unnoticed by the witness layer.

## Rules or shapes

Quarantining the suspect rule on every finding would send nearly all traffic back to A when the rule is `null-order`. A
witness finding now bans only its shape, since every other shape gets its own check. A finding by a sample shows that
witness tables miss the fault, so it bans the least used rule as well.

## Results

`DriftTest` plants 27 faults by editing the text that reaches engine B. The witness layer caught all 27 before a client saw
a wrong answer. Three more, one on a rare value and two hidden from the witness layer, are caught by a sample or by a
verified table. All were written by the detector's author, after it. They were not compared with a uniform 1% sample.
