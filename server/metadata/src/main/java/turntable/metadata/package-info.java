/**
 * This proxy's copy of the catalog's entries. It may lag, so an answer that rests on it leaves the
 * proxy only after a read point has agreed with it.
 */
@NullMarked
package turntable.metadata;

import org.jspecify.annotations.NullMarked;
