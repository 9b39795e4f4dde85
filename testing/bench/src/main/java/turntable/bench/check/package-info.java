/** What each answer may be, given which writes were acknowledged and which were under way. */
@NullMarked
package turntable.bench.check;

import org.jspecify.annotations.NullMarked;
