/**
 * What a transaction holds until it commits: its staged rows and its locks, and the checks that
 * those locks still hold.
 *
 * <p>Each read point shows whether the tenures of a {@code StagedTransaction} are unbroken. If one
 * is not, {@code LockCheck} has the locks granted again. It refuses the transaction if another now
 * holds one of them, has written one of its rows, or has committed with a lock that went beyond the
 * rows that it wrote. A writer cannot tell a silent proxy that its locks have lapsed, so the check
 * also asks once its last answer is old.
 */
@NullMarked
package turntable.proxy.dispatch.staged;

import org.jspecify.annotations.NullMarked;
