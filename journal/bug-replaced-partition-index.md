# A replaced index left the partitions (B46)

**Seen.** After making an equal index and dropping the old one, dumps and detached tables had none.

**Cause.** A partition's index was tied to the table's by equal text, so two shared one.

**Fix.** Equal indexes pair off in order of age, which needs nothing stored. `DETACH` gives a table every unique index of its parent.
A partition that an older release left without its index stays so in dumps, until the table's index is made again.

**Test.** `cases/partition-parts.txt`.

**An independent try** held, with three equal indexes, sub-partitions and dumps.
