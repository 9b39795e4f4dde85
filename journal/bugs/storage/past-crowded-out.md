# Altering one table pushed out the past of others

**Showed.** In a run of `turntable faults` that lasted five minutes, 15 reads as of about a minute earlier got `55000`. All came after 274 s, so runs of two minutes had never shown it.

**Cause.** The catalog keeps a table's tail with each definition that is replaced, up to 40 MB in all. That workload changes indexes, constraints and triggers several times a second,
on tables whose tails grow slowly toward the 512 KiB at which they are flushed. Each change counted the whole tail again, so the time that 40 MB covered kept shrinking. The catalog's snapshot had grown to 28 MB.

| Option | Outcome |
| --- | --- |
| Count shared commits once | Rejected. A snapshot stores each copy, so the format would change. |
| Forget the largest first | Rejected. That could be the table that was just dropped by mistake. |
| Flush a tail of 16 KiB once its table is redefined | Chosen. Later changes then copy little. The controller pays one read point a second. |

**Test.** `TailFlusherTest.flushesAShorterTailOnceItsTableIsRedefined`.

Found by: `turntable faults --seed 4417`.
