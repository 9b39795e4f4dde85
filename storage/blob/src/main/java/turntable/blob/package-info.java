/**
 * Immutable, checksummed, uniquely named objects on several nodes. An acknowledged put survives the
 * loss of one.
 */
@NullMarked
package turntable.blob;

import org.jspecify.annotations.NullMarked;
