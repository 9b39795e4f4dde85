/**
 * What other nodes say to the catalog and hear back. Table contents and definitions are opaque
 * bytes here.
 */
@NullMarked
package turntable.catalog.api;

import org.jspecify.annotations.NullMarked;
