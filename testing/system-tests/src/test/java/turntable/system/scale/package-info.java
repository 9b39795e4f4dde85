/**
 * Benchmarks of storage at sizes that no test could wait for. Run them with benchmarks/storage.sh.
 */
@NullMarked
package turntable.system.scale;

import org.jspecify.annotations.NullMarked;
