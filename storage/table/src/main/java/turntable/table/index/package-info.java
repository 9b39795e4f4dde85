/**
 * Secondary indexes. Each layer has its own sorted entries, which name rows by their primary keys.
 * An entry only suggests a row: the row itself is always read from the snapshot, so an entry that a
 * newer layer has outdated costs time and never changes an answer.
 */
@NullMarked
package turntable.table.index;

import org.jspecify.annotations.NullMarked;
