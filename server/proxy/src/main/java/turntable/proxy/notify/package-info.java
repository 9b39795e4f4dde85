/**
 * LISTEN and NOTIFY. Notifications ride in their transaction's commit, so the log orders them. Each
 * listener has a position in that log, and is disconnected rather than let past one unheard.
 */
@NullMarked
package turntable.proxy.notify;

import org.jspecify.annotations.NullMarked;
