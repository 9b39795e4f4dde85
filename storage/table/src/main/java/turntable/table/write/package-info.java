/** Sorts rows and writes them as runs of files, in bounded memory. */
@NullMarked
package turntable.table.write;

import org.jspecify.annotations.NullMarked;
