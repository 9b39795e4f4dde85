/** Reaches the endpoint through a PostgreSQL driver, as any user's program does. */
@NullMarked
package turntable.client;

import org.jspecify.annotations.NullMarked;
