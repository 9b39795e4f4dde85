/** What system views, session functions and procedures give to a session, and may ask of it. */
@NullMarked
package turntable.proxy.spi;

import org.jspecify.annotations.NullMarked;
