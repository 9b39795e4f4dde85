# A lane that failed before its batch began kept its row locked (B299)

**Found by** a model reviewer, by reading. Nobody has seen it.

**Cause.** Only a batch gave the lane's locks back. An exception before that, as when no id could be had from the catalog, left them held.

**Cure.** The lane gives them up itself.

**Test.** None: no way was found to make that step fail on purpose.
