/** Row and table locks, the waits for them, and deadlock detection. */
@NullMarked
package turntable.engine.write.lock;

import org.jspecify.annotations.NullMarked;
