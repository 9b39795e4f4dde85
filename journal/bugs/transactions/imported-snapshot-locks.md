# An imported snapshot took no locks, and was called invalid during a pause

B161. Found by model testers of pieces and of clients' records.

**Showed.** An importer held off no `DROP`. While the exporter's proxy was silent, the import got `22023`.

**Cause.** The importer counted as a reader of the past. The exporter was looked for in a list that leaves out silent proxies.

**Fix.** The importer locks each table as it is defined today. A silent proxy gives `40001`.

**Cost.** Round trips to the catalog and the writer for each table's first read.

**Test.** `AcrossProxiesTest`.
