# The simulation ran out of memory

Found by CI.

**Showed.** Its two longest series, of 100 and 60 seeds, filled their heap of 1 GB. One JVM still held 35 simulated clusters.

**Open.** What keeps a finished run alive was not traced. Both series passed on 90cf952c.

**Meanwhile** the same seeds run in several JVMs, each with the same heap and assertions. No second reader has checked that.

In the same run `HandlersTest` expected a refusal after a new check, which c48a00dd had rightly ended. It now changes a column's type.
