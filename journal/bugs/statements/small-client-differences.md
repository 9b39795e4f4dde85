# Small differences that clients met

Found by model testers of drivers, cursors and ordinary SQL.

| Showed | Cause | Fix |
| --- | --- | --- |
| A `NO SCROLL` cursor refused `MOVE BACKWARD ALL` at its start, and `FETCH RELATIVE 0` after its end | Both stepped back before they looked where the cursor was | They look first |
| `COPY ... FREEZE` took a partitioned table | No check | `0A000`. Both refusals of `FREEZE` now follow the request for rows, as in PostgreSQL. |
| A failed transaction bound an empty statement | It was exempt | `25P02` |
| `FROM user` got `42601` | Only the calls that start with `current_` were known there | So are the other four |
| `json_populate_record` refused `[[], []]` for an array, and kept a string's escapes | The array went by way of its text, and the string was copied | Lists around no element make the empty array, and a string is written anew |
| A failed insert kept a serial value if it had drawn only one | A lone value was taken to be the bad row's | One value is retraced too. So a failed statement that drew once may now run a second time. |

**Tests.** `cases/small-differences.txt`, `MessagesTest`.

**Still open.** `partition-cursors`, `early-errors`, `copy-serials` and `cut-names`.
A load with a trigger draws its serial values one by one, which joins `slow-loops`. Drawing for a lot would be simple, but a bad row would then keep the later rows' values.
