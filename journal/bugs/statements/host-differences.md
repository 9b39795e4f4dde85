# Nodes with different C libraries can differ in a float's last digit (open)

**Shows.** By reading only: `exp`, `ln`, `power` and their kin call the host's library, so two nodes need not agree. No test has two libraries.

**Cause.** PostgreSQL does the same, and has no answer apart from its host's. The JDK's portable functions often differ from that in the last digit (`Libm`), so they would make like hosts wrong to make unlike ones agree. No fix was tried.

**Zones.** All nodes use the cluster's stored rules, so they agree. PostgreSQL's own rules change with its minor release and its host.

Found by: the review that made the list of known bugs.
