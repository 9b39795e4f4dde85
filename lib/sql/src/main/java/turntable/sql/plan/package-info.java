/**
 * The typed tree. Both dialects bind to it, the rewriter reads it and the kernel runs it. It holds
 * no default of either dialect: every cast, null order and frame is stated. It names tables by
 * slot, so similar tables share one plan.
 */
@NullMarked
package turntable.sql.plan;

import org.jspecify.annotations.NullMarked;
