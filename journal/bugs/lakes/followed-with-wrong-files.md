# A table said `followed`, and had the wrong files

Found by: two model testers of lakes.

Each of these took something for unchanged without proof.

| How it showed | Cause | Cure | Test |
| --- | --- | --- | --- |
| A file that a commit deleted and added again kept its old rows. | A known path was never asked for again. | It is, unless its sequence number, or in version 1 its manifest, shows that the shown snapshot had it. | `IcebergSourceTest.aFileThatIsDeletedAndAddedAgainIsANewFile` |
| A file that was cut to no bytes took its rows along. | Empty files were left out. | One that had rows stops the table. | `FolderSourceTest.aFileThatIsEmptiedIsNamedAndOneThatNeverHadRowsIsNot` |
| A folder that returned to an earlier listing was not followed. | The controller compared it with its own last look, and a command had moved the table since. | It compares with the table's head. A dry run no longer commits. | `AdoptionFaultsTest.aFolderThatReturnsToAnEarlierListingIsFollowed` |
| An older metadata file undid a rollback. | Any descendant of the shown snapshot counted as later. | The files' logs decide, and descent counts only if the shown metadata made that snapshot. | `LakeWritersTest.anOlderMetadataFileDoesNotUndoARollback` |

Asking for every file at each snapshot was rejected. It takes a request for each, and would accept a file that changed behind the source's back.

**Cost.** Each look asks the catalog for the table's head. If the shown snapshot has expired, every file is asked for once.
