/**
 * Connections to the server under test.
 *
 * <p>A {@code Client} sends through pgJDBC. At high rates most reads go through a {@code Lane},
 * which sends the driver's bytes itself and so takes less of the machine.
 */
@NullMarked
package turntable.bench.client;

import org.jspecify.annotations.NullMarked;
