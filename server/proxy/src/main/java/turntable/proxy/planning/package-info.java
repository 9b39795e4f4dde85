/**
 * Finds or binds a session's plans, and confirms them against read points.
 *
 * <p>{@code Planning} looks for a plan that is still good, or makes one from the template of
 * similar statements, or binds anew. A keyed write may start before its read point, on the {@code
 * EarlyPremises} that the catalog checks at its commit.
 */
@NullMarked
package turntable.proxy.planning;

import org.jspecify.annotations.NullMarked;
