/**
 * Ledgerline's tables. Every loaded value is a formula of the row's id, which the server and the
 * checker each work out.
 */
@NullMarked
package turntable.bench.data;

import org.jspecify.annotations.NullMarked;
