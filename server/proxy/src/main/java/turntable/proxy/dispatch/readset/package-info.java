/**
 * What a SERIALIZABLE transaction has read. Wherever it is unsure, it counts more rows or columns:
 * that can only cost a retry.
 */
@NullMarked
package turntable.proxy.dispatch.readset;

import org.jspecify.annotations.NullMarked;
