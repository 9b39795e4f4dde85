/**
 * An engine node, A or B. It keeps nothing durable: reads name their versions, the catalog checks
 * every commit, and proxies hold what transactions have staged. So a node may die at any moment.
 */
@NullMarked
package turntable.engine;

import org.jspecify.annotations.NullMarked;
