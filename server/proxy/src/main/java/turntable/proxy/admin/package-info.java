/** The procedures by which an administrator drives migrations and the quarantine. */
@NullMarked
package turntable.proxy.admin;

import org.jspecify.annotations.NullMarked;
