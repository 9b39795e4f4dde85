# After ATTACH or DETACH, a default stored a bare number

Found by a model tester of the operator's tools, as a lead.

**Showed.** Text columns with `DEFAULT 'c'::regtype` and `DEFAULT 'i'::regclass` got `2149618048` and `16676` once the table `c` was attached.

**Cause.** Its row type and indexes get new ids, and the constants kept the old ones.

**Fix.** Each stored tree of each definition that names them gets the new ids. The first fix covered only defaults and checks, and a model tester of that fix found bare numbers in views and domains.

**Cost.** The command also locks the tables that have such a default or check. Numbers stored in rows, or compared in a domain's check, are not renumbered.

**Test.** `cases/stored-names.txt`.
