# `check` named a lost file after its table was loaded again

Part of the known issue `tools-mislead`.

**How it showed.** The cure seemed to have failed.

**Cause.** Retained versions still need the file, and the line did not say so.

**Fix.** It says that only past versions need it. The status stays 1, since those versions cannot be read.

**Test.** `FormerTablesCheckTest`.
