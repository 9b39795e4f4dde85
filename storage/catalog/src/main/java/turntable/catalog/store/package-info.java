/**
 * What a member keeps on its disk; docs/formats/catalog.md gives the bytes. Reading keeps the
 * longest undamaged start of the log, and says whether anything that had been synced is gone.
 */
@NullMarked
package turntable.catalog.store;

import org.jspecify.annotations.NullMarked;
