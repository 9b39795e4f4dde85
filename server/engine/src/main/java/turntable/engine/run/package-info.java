/**
 * Runs queries: the plan cache, what each slot reads, and the encoding of answers.
 *
 * <p>A request names its plan by a hash. The {@code PlanCache} has the {@code QueryEngine} compile
 * it once. An {@code Execution} then opens the plan on the versions that the request names, and
 * {@code DataRows} encodes the answer as the client asked.
 */
@NullMarked
package turntable.engine.run;

import org.jspecify.annotations.NullMarked;
