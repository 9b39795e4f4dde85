/**
 * A whole cluster in simulated time. An agent sends every use of a clock, of chance and of threads
 * to one seeded queue of events ({@code Hooks}), so the product runs unchanged and a seed replays.
 *
 * <p>Each run has clients work while nodes, links and disks fail, and the checker of {@code
 * turntable faults} judges its record. Caches, limits and the retention are tiny. The classes named
 * {@code Seeds} each add one kind of work. {@code Scenarios} and {@code Cancels} bring about orders
 * that chance seldom meets, and {@code Drills} bound the stall that one lasting fault causes.
 * {@code -Dsimulation.drills=20} repeats each drill, and {@code
 * JAVA_TOOL_OPTIONS=-Dsimulation.lasting=1} makes every storm long.
 *
 * <p>{@code RoundTrips} gives every link the same delay, and counts the trips in sequence. Its
 * figures in round-trips.txt are:
 *
 * <ul>
 *   <li>trips, syncs: the most that a lone client's prepared statements took
 *   <li>crowded: the mean while others write the same tables
 *   <li>unprepared: the slowest run before the driver has prepared its statements
 *   <li>rested: a new session's first run, after two idle seconds
 *   <li>new tables: the mean of the first eleven runs on tables that were just made
 *   <li>held, queue: from one holder of a busy row to the next, with 3 and with 16 clients
 * </ul>
 */
package turntable.system.simulation;
