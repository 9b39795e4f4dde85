/** Flush, compaction, clean-up and checks. None of them takes a version. */
@NullMarked
package turntable.table.upkeep;

import org.jspecify.annotations.NullMarked;
