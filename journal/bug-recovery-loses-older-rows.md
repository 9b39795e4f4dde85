# A forced recovery lost rows that the remaining member had (B101)

**Seen.** One member was down for longer than the retention, and the others then lost their disks. After `catalog recover --accept-loss` its tables gave `72000`.

**Cause.** Clean-up had deleted the files that the old log names. Holding the horizon back would not do, as replaced files go at any horizon.

**Fix.** Before it deletes, clean-up asks the members. While one is down or behind it keeps every file from before it noticed (`AbsentMembers`).

**Cost.** Up to one more copy of the data, and no room from dropping older tables, until the member is started or removed.

**Test.** `ReplacedFilesTest.filesThatAnAbsentMemberNamesStayUntilItIsBack`.

It has had no independent try.
