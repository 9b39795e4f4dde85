/**
 * What proxies and engines say to each other. An engine keeps nothing that a proxy cannot send
 * again, so any request may go to another node once its first attempt is known to have had no
 * effect.
 */
@NullMarked
package turntable.engineapi;

import org.jspecify.annotations.NullMarked;
