# Sound sources stopped, lagged or could not be read

Found by: two model testers of lakes.

| How it showed | Cause | Cure | Test |
| --- | --- | --- | --- |
| A column that began with NULLs stopped its folder for good. | Its stand-in type, text, was taken for the files'. | On a conflict the footers decide afresh. | `FollowedTablesTest.aColumnThatBeganWithNullsTakesItsFirstValuesType` |
| After a catalog hung for 12 s, a commit took 46 s to appear. | The pause was four times the last look, up to a minute. | It is five seconds at most. The commit then took 4 s. | None, as it would assert on speed. |
| An attached table left `turntable.adopted`. | Only tables were searched for the mark, and a partition is a view. | Views are too. | `FollowedTablesTest.anIndexNamesAMissingFileAndAPartitionKeepsItsAlarm` |
| `CREATE UNIQUE INDEX` gave `40001` for a missing file. | The build's error reached the proxy as a failed call, which it retried. | The build's progress carries the error. | The same |
| A time with nanoseconds was adopted, and could be neither read nor deleted. | The error in its bounds was swallowed. | The file is refused by name. | `FolderSourceTest.aTimeWithNanosecondsIsRefusedByName` |
| A path with an umlaut was "damaged" in the C locale. | Java names files in the locale's charset. | The launcher turns that locale into `C.UTF-8`. | `LauncherTest.javaGetsALocaleThatCanNameAnyFile` |
| One key with a control character failed a listing. | XML cannot hold it. | Keys are listed in URL encoding. | `S3ForeignStoreTest.aKeyMayHaveAControlCharacter` |

**Cost.** A huge folder is listed again after five seconds, and no longer for only a fifth of the time. A message of the engines has one more field.
