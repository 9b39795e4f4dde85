/**
 * Copies a live PostgreSQL's tables and follows its changes, as a client of both servers.
 *
 * <p>{@code Subscriptions} runs a {@code Worker} for each. Its {@code Follower} has the {@code
 * Copier} copy new tables, and the {@code Applier} write what the {@code ChangeStream} brings. The
 * source's position commits with the rows, so each transaction is applied once. PostgreSQL sends
 * nothing for some changes, so tables that were rewritten or moved are compared ({@code Doubts},
 * {@code Comparison}). A {@code Cutover} freezes the source and applies the rest.
 */
@NullMarked
package turntable.control.subscription;

import org.jspecify.annotations.NullMarked;
