# A restart refused a write whose check was under way

Found by a model tester, in an [upgrade under load](../../runs/upgrade-under-load.md).

**Showed.** One write of the benchmark got `40001`, "engine-b-1 has left the fleet", though a restart is to fail no statement. Nothing was changed, and its retry went through.

**Cause.** A shape is checked on one node of each build of engine B, and only a node of the same build could stand in. So the check failed when a restart replaced the last node of a build, and a write cannot go to engine A as a read does.
An upgrade makes that likely, since each change of the builds has every shape checked again.

**Fix.** If a check fails and a node of engine B has left meanwhile, the proxy works out the builds afresh and checks again.
Letting any other node stand in would be shorter, but its pass would count for the build that left, which may come back. A proxy of a4f7e0ac can still refuse such a write.

**Test.** `UpgradeTest.aWriteOutlastsTheLastNodeOfABuildThatWasCheckingIt`.
