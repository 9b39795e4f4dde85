# Zones that blob nodes got later were ignored (B218)

**Showed.** Most files stayed in fewer than three zones, `check` passed, and the loss of one zone destroyed tables.

**Cause.** The placement copied a node's zone once, when the node first got data.

**Fix.** Each round of repair takes over the zones that the running nodes report, and the groups then move. `check` measures the placement against `cluster.json`, finishes such moves, and fails if a group is still in too few zones.

**Cost.** A change of zones copies files. A cluster that had this bug does so after the upgrade.

**Test.** `ChangedZonesTest`.

Found by: a model tester of the catalog and storage.
