# `restart` failed on a cluster with two relays

Found by a model tester of the promises, with seed 94106.

**Showed.** The first engine node's successor died with an index of -1. The old processes served on.

**Cause.** A node's relays follow from its place in the description. A successor listens on a spare port, and so did not equal its own entry.

**Fix.** The place is found by name.

**Test.** `ClusterDescriptionTest`, which failed before.
