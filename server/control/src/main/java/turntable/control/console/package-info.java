/**
 * The web console. It has no rights of its own: each page is read through a proxy, as the user who
 * asked for it.
 */
@NullMarked
package turntable.control.console;

import org.jspecify.annotations.NullMarked;
