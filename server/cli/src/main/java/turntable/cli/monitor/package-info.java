/**
 * A node's health and Prometheus metrics, over HTTP. Anyone who reaches the port may read them, so
 * they hold only counts and the names of nodes.
 */
@NullMarked
package turntable.cli.monitor;

import org.jspecify.annotations.NullMarked;
