/** Runs queries: the plan cache, what each slot reads, and the encoding of answers. */
@NullMarked
package turntable.engine.run;

import org.jspecify.annotations.NullMarked;
