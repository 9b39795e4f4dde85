# A new check, or a key's new name, refused a writer under REPEATABLE READ

Found by: the review that made the list of known bugs.

**Showed.** Any later write to the table got `40001`, even a `DELETE`. PostgreSQL goes on.

**Cause.** The snapshot's definition had to have all the present checks, and keys of the same names.

**Fix.** Neither counts. A write tests each row that it stores by the newest checks, and replaces only rows that are unchanged since its snapshot.

**Test.** Two cases of `cases/renames-and-old-uses.txt`. Both forms were expected failures.

**A domain's new check** refused a writer too. It no longer does, unless the write also reads a table, from which it could copy a value that the check forbids. Test: `cases/definitions-side-by-side.txt`.

**Open,** as `early-refusal`: that form, [a row that a large update skipped](skipped-row-stamped.md), and the order of a check and a conflict in an update that calls a function. No fix of those was built.
