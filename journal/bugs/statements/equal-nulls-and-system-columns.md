# Four differences of `NULLS NOT DISTINCT`, `xmax` and `ctid`

B160. Found by a model tester of the engines.

**Showed.** Such a key allowed no concurrent refresh, and its update did not hold off `FOR KEY SHARE`. A subquery's `xmax` was the upsert's. `GROUP BY` a primary key did not cover `ctid`.

**Cause.** The key is enforced as one on expressions, and was taken for one. The system columns were left out of name look-up and grouping.

**Fix.** `EqualNulls.isOnColumns` goes by the declaration. The key determines `ctid`. The inner `xmax` gets `0A000`, as it does in any other query.

**Cost.** None.

**Test.** `cases/shortcuts.txt` and `RefusedWithoutEffectTest`.
