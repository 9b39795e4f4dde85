# An upgrade lifted a quarantine

A ban named its shape by the hash of its plan. A build that added one field to a plan's records gave every such shape a new hash. A fault that only a sample or
a verified table could find then passed the witness check, and engine B answered wrongly again. This was found by reading.

| Option | Verdict |
| --- | --- |
| Bind the report's statement again, and ban the new hash | Not enough. A report has neither the search path nor the parameters' types, and its tables may be gone. |
| Keep everything off B while a ban from another build is open | Not built. With engine A retired, that is an outage. |
| Know the shape by the two texts in its report | Chosen. It needs no new stored field, so it also covers the bans of earlier releases. |

B's text is the same however the client spells the statement, and survives a change to the records. The client's text survives a change to the binder or the rewriter.
If a build changed both the hash and B's text, another spelling was covered only once a proxy had seen the reported one. So the report's statement is now also bound again, in its tables' schemas, and rewritten by this build.
`GuardTest.aQuarantineCoversAnotherSpellingInABuildThatAlsoRewritesItAnew` shows that.

That failed once those tables were dropped, or if the client had declared the parameters' types. A statement of the same shape brings both along, so the report's text is also bound with each new statement's tables and types.
That costs one binding for each open report and new statement. `GuardTest.soItDoesWithoutTheReportedTablesOrTheParametersTypes` got B's wrong answer before.
A text that was cut for its length, or names a view that is gone, cannot be bound. Such a report covers every shape that reads the same columns of like tables, which keeps more on engine A until it is released.
`GuardTest.soItDoesIfTheReportedTextCannotBeBoundAgain` got B's wrong answer before.

`GuardTest` gives an open report a foreign hash and rule. Before the fix, all four of its queries then got B's wrong answer.
