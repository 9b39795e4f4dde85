/**
 * Who a client is, and what it may do. No password is kept: only verifiers, which cannot log in.
 */
@NullMarked
package turntable.proxy.auth;

import org.jspecify.annotations.NullMarked;
