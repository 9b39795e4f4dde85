/**
 * Runs stored functions, procedures and DO blocks. Their statements go through the session's
 * executor, in its transaction and under its deadline.
 */
@NullMarked
package turntable.proxy.routine;

import org.jspecify.annotations.NullMarked;
