# What was made during a rename kept the old name

**Seen.** Partitions, views and defaults that were made while their schema or sequence was renamed gave `42P01`, or used whatever took the name.

**Cause.** A rename followed only what it saw, and neither schemas nor defaults had claims.

**Fix.** A default claims what it names. A definition requires its schemas to keep their names, and a schema's rename requires that nothing under it is newer.
The later commit gets `40001`, where PostgreSQL commits both; a statement on its own is run again.

**Test.** `RenameRacesTest`.

**What was stranded before** is mended by a proxy that starts (`StrandedNames`). Views, partitions and types have ids, so they are exact. A default has only a name: one that
means nothing gets the table's own sequence of that name, or, if its schema has gone, the only such sequence. One whose sequence was itself renamed gives `42P01` until it is set again, and one
whose name has been given to another sequence cannot be told from one that means it. Neither can be mended: the default has the old name alone, the sequence the new one alone, and the catalog keeps no earlier names. A guess could draw ids from the wrong sequence. The release gave the same `42P01`. Test: `StoredTextsTest`.

**An independent try** held: 20 races in both orders stranded nothing.

**Both now commit.** That `40001` came with no fault, as did one for a comment beside a grant, or two changes to one role's groups. A rename now waits for what is being made in the schema itself, as in
PostgreSQL 15.20. For the rest, a transaction carries its staged changes over each commit that it hears of (`Rebase`): it puts a schema's new name into them, and merges an entry's parts. One that
renames follows, at its commit, what others have made meanwhile (`LateDependents`). Tests: `cases/definitions-side-by-side.txt`, and `RenameRacesTest`, which now uses what was made where it had expected the refusal.

**Types too.** `Rebase` puts a changed type into what is staged, and `LateDependents` gives new labels to what others have committed (`TypeChanges`). A view finds what it reads by id, so two schemas can
trade names beside it. The cost is one more look at the newest definitions before a commit that changes any.

**A try that failed.** `LateDependents` at first also passed on a type's new name. A tester showed that the renamer's own statements had by then read the other's new default by the old name, which
could be another type's, and stored a wrong value; and that partitions' indexes kept the old name. That is undone. Tests: two in `RenameRacesTest`.

**Other errors in place of `40001`.** A transaction that had renamed a label and added it again got `55P04` for another's new default, at the commit or in a statement, and `22P02` or another type's value was
as possible. Such a transaction can never commit, so it is now refused as soon as it hears of the other's (`LateDependents.areStranded`). Test: `RenameRacesTest`, which also retries.

**A domain's new check** is carried over if the transaction has written no row and redefined no committed table, as then there is no value that the check has missed. Test: `cases/definitions-side-by-side.txt`.

**Open.** `rename-beside-definition`: three forms keep the `40001`, which a retry cures, because carrying the change over would store what is wrong. A domain that gains a check has not seen the other's rows, and PostgreSQL
commits them although they break it. A transaction that has renamed a type, its schema or a label, or changed a domain, may have written to the other's new table under that table's older copy. And a default has no ids, so if
the renamer has given the old name to another schema, its own statements may have drawn from the wrong sequence.

Found by: the tester of schemas.
