# A new check, or a key's new name, refused a writer under REPEATABLE READ

Found by: the review that made the list of known bugs.

**Showed.** Any later write to the table got `40001`, even a `DELETE`. PostgreSQL goes on.

**Cause.** The snapshot's definition had to have all the present checks, and keys of the same names.

**Fix.** Neither counts. A write tests each row that it stores by the newest checks, and replaces only rows that are unchanged since its snapshot.

**Test.** Two cases of `cases/renames-and-old-uses.txt`. Both forms were expected failures.

**Open.** The other forms of `early-refusal` were not tried.
