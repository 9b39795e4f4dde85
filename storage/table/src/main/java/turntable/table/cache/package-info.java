/** What a node remembers of files and versions. Files never change, so nothing here goes stale. */
@NullMarked
package turntable.table.cache;

import org.jspecify.annotations.NullMarked;
