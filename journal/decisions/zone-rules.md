# One set of time-zone rules

## The problem

Each node took its zone rules from its own JDK, and JDKs get new ones several times a year. The design review found that by reading. `ZoneRulesTest` shows it with a JDK home whose
`tzdb.dat` gives Tokyo the rules of Dubai. Without the fix, the engines disagreed, and the drift check quarantined the test's query. Nothing compares two proxies, or two nodes of one engine.

## The options

| Option | Verdict |
| --- | --- |
| Refuse a node whose rules differ | No JDK could be replaced node by node. |
| Ship the rules in the build | The same disagreement returns in each rolling upgrade of Turntable. |
| Put the rules' release in each zone's name | A change could be made live. But every parser of a literal would need the release, and B's text and stored shapes would change. |
| Store the rules in the catalog, and install them when a node starts | Chosen. Whatever uses `java.time` in the process gets them, and no cache can outlive them. |

The price is that changing the rules stops the proxies, engines and controllers. Changing the JDK stops nothing.

The JDK lets no provider replace a zone. A default provider of our own would be needed before the network is up, and would have to parse `tzdb.dat`. We take the JDK's zones out of its private table instead,
only if they differ. On a JDK without that table the node refuses to start.

## Indexes

The first design had the operator drop each index that computes in a changed zone, and make it again. `turntable check` then failed: an index is named by a hash of its meaning, so a
file from before the change passed for the new index's. The hash now has a checksum of the rules of the zones that the expression names. Ordinary indexes are rebuilt by themselves. Only unique ones must be dropped,
since new rules can give two rows one key.

## What else came from the JDK or the host

| Source | Effect | Now |
| --- | --- | --- |
| The JDK's Unicode tables | `normalize` turned U+1E030 into a Cyrillic letter, which PostgreSQL 15 leaves alone | Characters after Unicode 14 stay as they are. |
| `Math.pow(10, n)`, in `to_char` and `date_part` | The processor's version and the portable one differ for 64 of 617 exponents | The exact power is rounded. |
| `Math.log10`, in the scale of a `numeric` result | It may differ in the last bit | `StrictMath` |
| The default locale | Formatted numbers can have other digits, in B's text too | The command sets the root locale. |
| The C maths library, for 19 functions of floats | Two libraries can differ in the last digit | Each node still answers as PostgreSQL would on its host: the JDK's portable functions disagree with PostgreSQL's. What would be wrong is a search in an index that another library computed, so an index's hash now has a checksum of those functions' results. Refusing such a node, or those functions on it, would have ended rolling upgrades of the system for a last digit. No second library was tried. |
