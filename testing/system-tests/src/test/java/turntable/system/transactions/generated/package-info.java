/**
 * Seeded scripts of sessions that take turns, with flips and engine crashes between their steps,
 * played in step on Turntable and on PostgreSQL. Only what a client can see is used, so any build
 * can be tested.
 */
@NullMarked
package turntable.system.transactions.generated;

import org.jspecify.annotations.NullMarked;
