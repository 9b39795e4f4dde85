# After ATTACH or DETACH, a default stored a bare number

Found by a model tester of the operator's tools, as a lead.

**Showed.** Text columns with `DEFAULT 'c'::regtype` and `DEFAULT 'i'::regclass` got `2149618048` and `16676` once the table `c` was attached.

**Cause.** Its row type and indexes get new ids, and the constants kept the old ones.

**Fix.** Columns' defaults and tables' checks get the new ids.

**Cost.** The command also locks the tables that have such a default or check. Such names in views, domains, routines and triggers, and stored values, are not renumbered.

**Test.** `cases/stored-names.txt`.
