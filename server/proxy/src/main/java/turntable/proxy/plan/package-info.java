/**
 * Bound statements, shared by all sessions. A plan remembers what each of its names meant, and is
 * good for as long as they mean the same, so a schema change touches only the plans that it must.
 * Each has one {@code PlanRoute}, which says how it runs and which shortcuts it may take.
 */
@NullMarked
package turntable.proxy.plan;

import org.jspecify.annotations.NullMarked;
