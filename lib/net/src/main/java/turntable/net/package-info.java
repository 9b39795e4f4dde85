/**
 * Requests between nodes. Each connection starts with both ends proving that they hold the
 * cluster's secret. A call ends with its reply or with RpcException; after an exception the request
 * may or may not have run.
 */
@NullMarked
package turntable.net;

import org.jspecify.annotations.NullMarked;
