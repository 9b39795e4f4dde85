/**
 * What proxies and the controller share through the catalog, so that it outlives any one of them.
 */
@NullMarked
package turntable.controlapi;

import org.jspecify.annotations.NullMarked;
