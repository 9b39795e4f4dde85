/**
 * Decides which triggers a write fires, and when. It never writes a row itself, and it reaches the
 * triggers' functions only through the session's {@code Nesting}.
 */
@NullMarked
package turntable.proxy.trigger;

import org.jspecify.annotations.NullMarked;
