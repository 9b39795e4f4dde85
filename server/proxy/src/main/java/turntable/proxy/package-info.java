/** A proxy node: the PostgreSQL endpoint. It holds no durable state and reads no data file. */
@NullMarked
package turntable.proxy;

import org.jspecify.annotations.NullMarked;
