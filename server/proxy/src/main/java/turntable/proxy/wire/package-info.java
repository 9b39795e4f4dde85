/**
 * PostgreSQL's protocol as bytes: framing, TLS and back-pressure in both directions. It knows no
 * SQL. Netty's threads only move bytes; each connection is served by one virtual thread.
 */
@NullMarked
package turntable.proxy.wire;

import org.jspecify.annotations.NullMarked;
