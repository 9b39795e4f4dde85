# The endpoint of an older copy passes for the same bucket (open)

Found by: a model tester of lakes.

**How it showed.** `adopt --s3-endpoint` named a server with an earlier copy of the bucket. Two followed folders lost rows and said `followed`, and a table that was taken over gave `58030`.

**Cause.** `LakeMoves` compares only the first file of each table, which any older copy has.

**Why it is open.** Only a comparison of every file proves that a server is the same. It must also allow for files that a source has rightly deleted since the last look. No test shows it yet.
