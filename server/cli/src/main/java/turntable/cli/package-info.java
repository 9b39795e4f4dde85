/** The turntable command: it wires each role's process, and starts and stops local clusters. */
@NullMarked
package turntable.cli;

import org.jspecify.annotations.NullMarked;
