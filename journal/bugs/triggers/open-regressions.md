# Regressions from the fixes of stored code, all open

Found by a model tester of those fixes. Each ran once on 99c65bab, on fd38b102 and on PostgreSQL. No fix was tried, and none has a test yet.

| Fix | Showed |
| --- | --- |
| B164 | On a partitioned table with only an `INSERT` trigger, `UPDATE ... SET w = current_user WHERE id = (... FOR UPDATE SKIP LOCKED)` gets `0A000`. An update of 400,000 rows that moves none took 16.7 s, against under 1.5. |
| B165 | A false `27000`, if a trigger in a `WITH` writes another row of the table and a second session deletes a target row |
| B151 | An outer column named `xmin` or `cmax` gets `0A000` in a subquery over a function or `pg_tables` |
| B166 | A volatile `WITH` beside a locking subquery gets `0A000` |
| Probably B162 | `WHEN OTHERS` misses an oversized `repeat`, `lpad` or `array_fill`, very deep JSON and endless recursion |
| Not traced | An upsert of 20,000 rows, with a function and a subquery in `DO UPDATE`, passed 10 s, against under 1.5 |

In both builds, an upsert commits over a row that its own trigger changed. PostgreSQL gives `21000`.
