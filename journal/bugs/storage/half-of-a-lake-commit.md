# A followed table showed half of its source's commit

**How it showed.** PyIceberg overwrote a table again and again. Of 2,663 reads here, 92 found it empty, while none of 114 looks at the source did. With appends alone, none of 1,349 did.

**Cause.** The follower made a version of every ancestor of the current snapshot. But one commit can hold several snapshots, such as an overwrite's delete and its append, and only the last of them is ever current.

**Fix.** A look makes one version, of the state that it found. Appends on the way are still read from their own manifests, and joined. So commits between two looks appear together, and no table falls behind by replaying.

Showing only the snapshots in the source's `snapshot-log` was rejected. SeaweedFS's catalog leaves the inner ones out of it, but PyIceberg's SQL catalog lists them all.

**Test.** `AdoptedTablesTest.aCommitOfSeveralSnapshotsIsOneVersion`, and the scenario `lake-snapshots`.

Found by: the first run of that scenario, whose writer recorded commits and not snapshots.
