/** A Spark program that the system tests drive. */
@NullMarked
package turntable.sparkreader;

import org.jspecify.annotations.NullMarked;
