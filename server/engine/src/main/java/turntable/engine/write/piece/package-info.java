/**
 * Runs and commits <i>pieces</i>: transactions that have arrived whole. A client hears nothing
 * before its commit's outcome, so a piece may run at any moment, and a run may be thrown away.
 *
 * <p>Pieces of the same tables queue in a {@code Lane}, which runs them in batches, each piece on
 * the rows that the one before left. A batch borrows its locks, never waits for one, and gives them
 * back once its commits are on the tables' chains. So a busy row is held once for a whole batch.
 *
 * <ul>
 *   <li>Coming in: {@code Pieces} makes each request an {@code Arrival}.
 *   <li>Running: a {@code PieceRun} is one run of one piece, whose {@code OwnSteps} it computes. It
 *       has a {@code PieceTable} for each table, over the {@code BorrowedTable} of its batch's
 *       {@code Loan}. {@code Serials} guesses its sequence values, and a {@code StepMemo} spares
 *       computing a step twice. A run that would go the same way again is kept whole.
 *   <li>Committing: a {@code WholeBatch} or a {@code SlicedBatch} has the runs made, and {@code
 *       Commits} sends them, once {@code Foretelling} has given the proxies their answers.
 *   <li>Waiting: pieces that meet another's lock hold nothing, and join a {@code SharedWait}. The
 *       lane's {@code Backlog} has them, and chooses the next batch. A {@code Screening} finds them
 *       in a long batch without taking locks.
 *   <li>Two writers: the leader knows the other as its {@code Partner}, which runs its own steps as
 *       a {@code GuestBatch} of a {@code GuestLine}.
 * </ul>
 *
 * <p>If a node fails or a table flips, the catalog rejects the commits, and the proxies send their
 * pieces again. A piece that cannot run here goes back to be run statement by statement.
 */
@NullMarked
package turntable.engine.write.piece;

import org.jspecify.annotations.NullMarked;
