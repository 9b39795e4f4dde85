/** Rows sorted by key, in memory or in files. A table is a stack of such layers. */
@NullMarked
package turntable.table.layer;

import org.jspecify.annotations.NullMarked;
