/**
 * Finds statements that engine B answers differently. A shape is tried on witness tables before B
 * first runs it, and sampled afterwards within a budget. A mismatch becomes a catalog record, which
 * every proxy obeys from its next read point.
 *
 * <p>{@code DriftGuard} sees every run, and holds a new shape back until its {@code WitnessCheck}
 * has passed. The {@code Sampler} gives its next sample to the shape that has had the least time. A
 * {@code Comparison} allows only what SQL leaves open. So that this hides no fault, a statement
 * with ties, floats or volatile calls is also checked as a twin that has none of them.
 */
@NullMarked
package turntable.proxy.drift;

import org.jspecify.annotations.NullMarked;
