/** Checks new triggers, and keeps those of a relation and of its partitions in step. */
@NullMarked
package turntable.proxy.ddl.trigger;

import org.jspecify.annotations.NullMarked;
