# Handlers caught Turntable's own refusals and limits

B162. Found by model testers of stored code and of the promises.

**Showed.** Under `REPEATABLE READ`, `WHEN OTHERS` caught the `40001` of a schema change or a failed node, and the transaction committed without its audit row. It caught `54000` from limits that PostgreSQL lacks too.

**Cause.** A `40001` without a hint was taken for a true conflict.

**Fix.** Each `SqlException` has an origin, which travels in a new field of an engine's reply. `40001`, `54000` and `54001` are Turntable's own unless the place that raises them says otherwise.

**Cost.** A conflict that an older engine reports passes every handler, and so does one among `SERIALIZABLE`'s reads. The client retries instead. `OTHERS` no longer catches an endless recursion.

**Test.** `HandlersTest` and `cases/handlers.txt`.
