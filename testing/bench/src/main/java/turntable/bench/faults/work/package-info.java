/** The clients whose statements make up a history. They record what happens and judge nothing. */
@NullMarked
package turntable.bench.faults.work;

import org.jspecify.annotations.NullMarked;
