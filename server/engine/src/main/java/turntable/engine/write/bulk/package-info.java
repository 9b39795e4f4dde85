/** Writes that are too large to lock row by row. */
@NullMarked
package turntable.engine.write.bulk;

import org.jspecify.annotations.NullMarked;
