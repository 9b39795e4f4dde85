/**
 * Runs and commits transactions that arrive in one piece.
 *
 * <p>Pieces of the same tables queue in a {@link turntable.engine.write.piece.Lane}, which runs
 * them in batches, one after the other, each on the rows that the one before left. A batch borrows
 * its locks, never waits for one, and gives them back once its commits are on the tables' chains.
 * So a busy row is held once for a whole batch. A client hears nothing before its commit's outcome.
 */
@NullMarked
package turntable.engine.write.piece;

import org.jspecify.annotations.NullMarked;
