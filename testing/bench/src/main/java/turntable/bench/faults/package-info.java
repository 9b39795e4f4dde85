/**
 * {@code turntable faults}: records what clients send and get back while tables flip and nodes
 * fail. It uses only what a user has, so that it shares no mistake with the product.
 */
@NullMarked
package turntable.bench.faults;

import org.jspecify.annotations.NullMarked;
