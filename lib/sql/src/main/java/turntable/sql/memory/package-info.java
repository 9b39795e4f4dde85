/**
 * The one account of the memory that clients' work holds on a node. Work that finds no room spills
 * or waits its turn. It fails with 53200 if it could never fit, and with 40001 if only other work
 * stood in its way. Either way it fails alone.
 */
@NullMarked
package turntable.sql.memory;

import org.jspecify.annotations.NullMarked;
