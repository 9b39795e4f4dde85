# A later partition was bent to the first ones' type

Found by: two model testers of lakes.

**How it showed.** With `account=7` adopted, the rows of a later `account=007` were summed with it. A later `2026-01-02 06:00:00` became a date.

**Cause.** Only the first listing had to print back as it was written. Later texts went through PostgreSQL's input, which rounds, cuts and guesses. Escapes that are not UTF-8 all became one character.

**Cure.** `PartitionValues` takes a text only if its value prints the same. If the files have the column too, another spelling of just that value is allowed, as in `month=01`. Anything else stops the table and names the partition.

Turning the column into text was rejected: one stray folder would break every client's comparison, and for good.

**Cost.** One more footer is read for each column that is spelled in its own way.

**Test.** `FolderSourceTest.aPartitionThatItsColumnCannotHoldIsRefused`.
