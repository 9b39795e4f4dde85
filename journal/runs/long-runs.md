# Long runs of the checks

## Before the fixes that followed bb3bc28b

| Check | Run | Result |
| --- | --- | --- |
| The simulated cluster | 100,000 seeds | One failed, with no wrong answer or lost write. Under a retention of zero, a table's writer still used a file that a flush had replaced and clean-up had deleted, and two writes got `72000`. |
| Generated interleavings | 100,000 scripts | 98,197 were compared to the end, and 1,796 until a permitted turn. Seven differed, each by an error, and are now among the cases. |
| [The soak](../../docs/sql/indexes.md) | 30 minutes, 1,000 clients, all on one virtual machine of 8 cores | Failed its 250 ms limit: the p99 of short writes was 315 ms, and of reads 200 ms. No node died, no answer was wrong, and clean-up left nothing. Two thirds of the heavy work got `40001`. |

## Before release c0b366e6

| Check | Commit | Run | Result |
| --- | --- | --- | --- |
| Generated interleavings | d14eee13, 69d8624a | 3,400 scripts | Three were flagged. One was a fault of the check, since mended. By reading, so are seeds 4001076 and 4001559, which it still flags. |
| Random schemas | 28d26ffb | 48 scripts | One found `twin-keys` |
| Generated statements | bb66d224 | 100,000, and 60,000 with volatile calls and ties | None was wrong |
| [The soak](../../docs/sql/indexes.md) | a7bb3c0f | 15 minutes on three cores, with `--memory 8000` | No node died. The p99 of short reads was 355 ms, and of writes 713 ms. |

## After method references got the simulated clock

No promise broke in 292 new seeds: 93 from seed 2000 shortly before 46a5b34a, and 199 from seed 3000 on d6b83248.
They were 120 storms, 40 with payments, 40 with parcels, 32 serializable, 30 with replacements, 18 with listeners and 12 with readers.
