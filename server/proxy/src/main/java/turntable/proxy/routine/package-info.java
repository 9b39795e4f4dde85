/**
 * Runs stored functions, procedures and DO blocks. Their statements go through the session's
 * executor, in its transaction and under its deadline.
 *
 * <p>The {@code RoutineRunner} hands a body to the {@code Interpreter}, or to {@code SqlBody}. For
 * a piece, it is unfolded into steps that the writer runs ({@code Unfolding}). Three rules keep
 * PostgreSQL's meaning:
 *
 * <ul>
 *   <li>Work that is put off finishes with the role, settings and snapshot that its statement began
 *       with, whichever routine is running by then.
 *   <li>A call runs as often as in PostgreSQL. So a statement that has entered a routine never
 *       starts again, and no volatile routine is called before its row is asked for.
 *   <li>A handler catches only what PostgreSQL would raise. {@code Raising} goes by each error's
 *       origin.
 * </ul>
 */
@NullMarked
package turntable.proxy.routine;

import org.jspecify.annotations.NullMarked;
