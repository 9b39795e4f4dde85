/**
 * Enforces foreign keys, with statements that run inside the one that wrote.
 *
 * <p>A write leaves the keys that it changed in a queue. The {@code KeyEnforcer} follows it with a
 * statement for each batch of them. That locks the parents of new rows {@code FOR KEY SHARE}, or
 * finds, deletes or updates the children of old ones. An action's own changes join the same queue.
 */
@NullMarked
package turntable.proxy.constraint;

import org.jspecify.annotations.NullMarked;
