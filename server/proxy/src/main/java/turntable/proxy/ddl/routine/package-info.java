/** Creates, changes and drops functions and procedures. */
@NullMarked
package turntable.proxy.ddl.routine;

import org.jspecify.annotations.NullMarked;
