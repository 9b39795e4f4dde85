# No sample ran on the Spark cluster

Known from the documentation.

**Cause.** A sample had no session's terms, so B's side stayed on an engine node.

**Fix.** It takes along its client's `turntable.batch` and `batch_rows`. Under `on` it is charged its elapsed time.

**Cost.** Such samples are dearer, and so rarer. A job of over half a minute is beyond the budget, like any such statement.

**Test.** `SampledJobsTest` shows the terms. No fault was planted in a real cluster.
