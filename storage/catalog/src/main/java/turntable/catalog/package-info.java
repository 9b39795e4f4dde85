/**
 * The catalog's entry points: a member of the replicated group, its client, and a stand-in that
 * runs in one process.
 */
@NullMarked
package turntable.catalog;

import org.jspecify.annotations.NullMarked;
