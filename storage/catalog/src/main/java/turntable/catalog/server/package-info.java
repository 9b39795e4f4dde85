/**
 * What a member does for its clients. Requests are answered on the network thread that read them,
 * unless they are large.
 */
@NullMarked
package turntable.catalog.server;

import org.jspecify.annotations.NullMarked;
