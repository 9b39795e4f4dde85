/**
 * Secondary indexes. Each layer has its own sorted entries, which name rows by their primary keys.
 * An entry only suggests a row: the row itself is read from the snapshot, so an entry that a newer
 * layer has outdated costs time and never changes an answer. Where the oldest run's entries hold
 * values, those stand in for that run alone.
 */
@NullMarked
package turntable.table.index;

import org.jspecify.annotations.NullMarked;
