/**
 * A session's settings. A value that would change answers in a way that we lack is refused, never
 * ignored.
 */
@NullMarked
package turntable.proxy.settings;

import org.jspecify.annotations.NullMarked;
