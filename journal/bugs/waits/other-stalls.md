# What became of the other known stalls (B250)

Found by: the review that made the list of known bugs. Unless a row links to a fix, its verdict is from reading the code and the records, and the run was not repeated.

| Name | What was seen | Verdict |
| --- | --- | --- |
| `late-cancel` | A cancel took 6 s behind frozen blob nodes. | [Fixed](late-cancel.md), and `FROZEN_STORE` in `Cancels` tests it. |
| `slow-proxy` | A limp was renewed at every tick. Sessions that stay hold others up for 2 s. | The first is [fixed](limp-of-two-processes.md). The second [could add up](slow-holders-add-up.md) past ten seconds. |
| `high-rate` | At 25,000 statements/s, three runs in six had [one stall](../../runs/awake-loops.md) of 0.3 to 2.3 s. | That is within the ten seconds, at ten times the brief's peak, so the page on performance has it as a limit. In the run with the longest, the host withheld 65 s of processor time. |
| `overload` | Statements took 10 to 20 s, and 36 s with retries. | A [queue for a thread](queue-for-a-thread.md) passed for work. The 36 s were several tries, at twenty times the brief's load, where refusals are allowed. |
| `dead-proxy-wait` | Clients of a machine that lost its power waited 28 s. | No node could have answered them. That run had no load balancer to cut their connections, which the contract requires across machines. |
| `long-job-stalls` | Short writes waited 10 and 12.5 s in a long job's first 130 s. | Two likely causes were mended then, and four minutes of the same jobs had a worst wait of 182 ms. The cause is not proved. |
| `starved-proxy` | A proxy without processor time for a second loses the locks that others want. | That [cannot be told from a failure](../transactions/silent-proxy-loses-locks.md), in which `40001` is allowed. |
| `slow-listener` | A listener with 16 MB waiting is disconnected. | It is a stated limit, and no connected listener misses anything. PostgreSQL would keep 8 GB on disk. |
| `untraced` | A refusal after a zone's kill, a slow start of a move, and 14.4 s over several tries. | The first is allowed, and the second is speed. No try of the third passed 9.3 s, but why it was refused is not known. |
| `restart-conditions` | `restart` refuses a proxy if memory is short, or if it advertises another port. | [Fixed](restart-conditions.md), given some memory and a spare port. |
