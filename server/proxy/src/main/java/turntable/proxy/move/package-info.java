/**
 * Moves sessions between proxies on one machine, between their transactions and unseen by their
 * clients. The sender offers a session's state, the receiver builds a copy, and then the socket
 * goes. Whoever has the socket has the session: the other copy is dropped and frees nothing. So a
 * failed move leaves the session where it was.
 */
@NullMarked
package turntable.proxy.move;

import org.jspecify.annotations.NullMarked;
