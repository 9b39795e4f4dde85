/**
 * What a client's messages mean: login, prepared statements, portals, transactions and each kind of
 * statement. A session's state belongs to its one virtual thread, except where a field says
 * otherwise.
 */
@NullMarked
package turntable.proxy.session;

import org.jspecify.annotations.NullMarked;
