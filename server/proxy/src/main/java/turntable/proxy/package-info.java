/**
 * A proxy node: the PostgreSQL endpoint. It holds no durable state and reads no data file.
 *
 * <p>A statement passes down these packages, of which each uses only later ones: protocol, move,
 * command, piece, routine, cursor and constraint, execution, trigger, planning, session,
 * transaction, notify, dispatch and batch. Four rules hold on every path:
 *
 * <ul>
 *   <li>Whether a statement is alone in its transaction is decided once ({@code
 *       PlaceInTransaction}), and every commit has the same duties. After a commit, no error says
 *       that nothing happened ({@code Effect}).
 *   <li>A {@code Shortcut} names the conditions that it allows, and anything else turns it off.
 *   <li>What a piece has read stays locked until its commit.
 *   <li>Stored trees and generated statements name objects by id, so no search path changes their
 *       meaning. One class checks the rights that the binder has listed.
 * </ul>
 */
@NullMarked
package turntable.proxy;

import org.jspecify.annotations.NullMarked;
