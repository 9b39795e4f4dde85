/**
 * Bound statements, shared by all sessions. A plan remembers what each of its names meant, and is
 * good for as long as they mean the same, so a schema change touches only the plans that it must.
 */
@NullMarked
package turntable.proxy.plan;

import org.jspecify.annotations.NullMarked;
