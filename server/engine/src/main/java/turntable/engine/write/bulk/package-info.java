/**
 * Writes that are too large to lock row by row.
 *
 * <p>A write first computes its rows on a snapshot and saves them as a draft, which another writer
 * can take over. {@code CatchUp} then revisits the rows that others changed, in rounds that shrink,
 * and only the last round holds locks. A write that must lock each row, or that keeps being
 * overtaken, goes on in chunks ({@code ChunkedWrite}).
 */
@NullMarked
package turntable.engine.write.bulk;

import org.jspecify.annotations.NullMarked;
