/**
 * One member of the Raft group. MicroRaft keeps the log and the elections; this package feeds the
 * followers, counts their answers, gives the library a network, a disk and a clock, filters its
 * messages so that a restarted member is not believed too soon, and guards the places where it
 * assumes that disks never forget. Everything runs on the member's one thread unless it says
 * otherwise.
 */
@NullMarked
package turntable.catalog.raft;

import org.jspecify.annotations.NullMarked;
