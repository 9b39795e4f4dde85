/**
 * Makes tables of others' files where they lie. The command adopts and takes over, and the
 * controller follows. Either may be stopped at any point, and several may work at once.
 *
 * <ul>
 *   <li>A snapshot replaces a table's rows in one commit, together with any change of its columns.
 *   <li>A table is read before its source is, and the commit holds only if the table has not moved
 *       since. So no table goes back to an earlier state of its source.
 *   <li>Nothing here changes a source, but for the tag that a take-over sets.
 * </ul>
 *
 * <p>The {@code Adopter} has a source described, and commits that as the table's oldest run. The
 * {@code Follower} looks for later snapshots, and {@code CatchUp} commits each. {@code TakeOver}
 * ends the following, after which writes are ordinary layers on top.
 */
@NullMarked
package turntable.adoption;

import org.jspecify.annotations.NullMarked;
