/**
 * Spark as a cluster. The batch node holds the driver and serves the engine nodes. Executors hold
 * none of the cluster's secrets: they reach the batch node and the blob nodes through
 * <em>doors</em>, ports that serve only what a running job needs. They write files, but never
 * commit them.
 */
@NullMarked
package turntable.spark.cluster;

import org.jspecify.annotations.NullMarked;
