/** Validates a transaction's staged changes, and signs them with the owner's epoch. */
@NullMarked
package turntable.engine.write.seal;

import org.jspecify.annotations.NullMarked;
