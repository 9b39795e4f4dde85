/**
 * A session's transaction as its client sees it: modes, savepoints, table locks, and what waits for
 * the commit.
 *
 * <p>Before a statement starts, {@code TransactionState} decides its {@code PlaceInTransaction}.
 * Only a statement that is alone may commit by itself, or discard the transaction's work to start
 * again.
 */
@NullMarked
package turntable.proxy.transaction;

import org.jspecify.annotations.NullMarked;
