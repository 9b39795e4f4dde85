/** Connections to the server under test. */
@NullMarked
package turntable.bench.client;

import org.jspecify.annotations.NullMarked;
