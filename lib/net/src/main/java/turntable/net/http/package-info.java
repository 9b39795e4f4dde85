/** The HTTP server behind the health pages, the console and the Iceberg port. */
@NullMarked
package turntable.net.http;

import org.jspecify.annotations.NullMarked;
