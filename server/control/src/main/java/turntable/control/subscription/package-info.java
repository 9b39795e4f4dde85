/** Copies a live PostgreSQL's tables and follows its changes, as a client of both servers. */
@NullMarked
package turntable.control.subscription;

import org.jspecify.annotations.NullMarked;
