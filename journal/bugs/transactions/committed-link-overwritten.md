# A committed write could be overwritten as its chain ended

**Seen.** Only by reading, while we reviewed [the rejected write that passed for committed](lost-link-passes-for-committed.md), and then in a test.

**Cause.** To take in a link that committed as version v, a writer first moves its snapshot to v - 1. If another writer's commit on the way conflicts with a later link, that ends the chain and empties the overlay, with the committed link's rows in it.
The writer then moved to v as if through the chain, and counted no disturbance. A statement that began in between read the row as it was before the link, and was based on v. So the catalog saw no conflict, and the link's update was lost.

**Cure.** A link whose chain has ended is taken in like another writer's commit, which counts as a disturbance.

**Test.** `HeadTest.aCommittedLinkIsNotOverwrittenWhenALaterOneEndsItsChain` begins a statement between the two moves.
