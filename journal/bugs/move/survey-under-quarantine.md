# `needs_engine_a` took minutes while a drift report was open

A lead of a model tester.

**Cause.** Any shape may then be quarantined, so the controller asked about each. The only question was a whole witness check, which every shape that had come just once then got.

**Fix.** For those it asks only whether a quarantine covers them.

**Cost.** One new message. A proxy of the last release still makes the whole check.

**Test.** `GuardTest.anOpenReportDoesNotHaveEveryOneOffShapeChecked`.
