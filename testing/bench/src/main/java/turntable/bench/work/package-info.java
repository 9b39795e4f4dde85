/** The statements of the workload. Each one checks its own answer. */
@NullMarked
package turntable.bench.work;

import org.jspecify.annotations.NullMarked;
