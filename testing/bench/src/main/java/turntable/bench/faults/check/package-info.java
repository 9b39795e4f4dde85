/** Tests a recorded history against the promises. It never talks to a cluster. */
@NullMarked
package turntable.bench.faults.check;

import org.jspecify.annotations.NullMarked;
