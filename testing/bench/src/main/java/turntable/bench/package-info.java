/**
 * The Ledgerline benchmark. It reaches a server only through pgJDBC, so it runs against any
 * PostgreSQL endpoint.
 */
@NullMarked
package turntable.bench;

import org.jspecify.annotations.NullMarked;
