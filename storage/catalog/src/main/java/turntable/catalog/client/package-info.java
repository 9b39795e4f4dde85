/**
 * The parts of the catalog's client: finding the leader, batching, confirming read points and
 * heartbeats.
 */
@NullMarked
package turntable.catalog.client;

import org.jspecify.annotations.NullMarked;
