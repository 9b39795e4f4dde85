/**
 * Seeded scripts of sessions that take turns, with flips and engine crashes between their steps,
 * played in step on Turntable and on PostgreSQL. Only what a client can see is used, so any build
 * can be tested.
 *
 * <p>A script's statements come from transactions/themes.txt. Both servers must agree on each
 * answer, on whether it waits, and on the tables at the end. 40001 may differ only after a crash or
 * a forced flip, or where the manual says that an isolation level is stricter. A failing script is
 * shrunk and printed. A stall of the machine excuses no failure, so do not run this at a low
 * priority.
 *
 * <p>These system properties start with {@code interleavings.}:
 *
 * <ul>
 *   <li>{@code first} and {@code count} choose the seeds, and {@code themes} the themes.
 *   <li>{@code upsets} names what may come between steps: none, flip, force or crash.
 *   <li>{@code script} plays a file, or a folder of them, in place of seeds.
 *   <li>{@code forbid} is a pattern. A comparison that ends early for a matching reason fails.
 *   <li>{@code atOnce} is the number of scripts that are played together. Their schema changes keep
 *       most writes from starting early, so also try 1.
 *   <li>{@code shrunk} is how many kinds of failure to shrink.
 *   <li>{@code cluster} and {@code launcher} name a running local cluster of any build, and its
 *       script. Its engines will be killed.
 * </ul>
 */
@NullMarked
package turntable.system.transactions.generated;

import org.jspecify.annotations.NullMarked;
