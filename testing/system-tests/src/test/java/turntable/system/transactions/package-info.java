/** Transactions, locks, flips and long writes, as clients see them. */
@NullMarked
package turntable.system.transactions;

import org.jspecify.annotations.NullMarked;
