/**
 * What a client has between its statements: settings, roles, a clock and a transaction. It belongs
 * to the session's one virtual thread, except where a field says otherwise.
 *
 * <p>Code that runs statements never gets the {@code Session}, but asks its {@code StatementHost}.
 * State that outlasts a transaction belongs in {@code Session.Carried}, so that it moves to another
 * proxy.
 */
@NullMarked
package turntable.proxy.session;

import org.jspecify.annotations.NullMarked;
