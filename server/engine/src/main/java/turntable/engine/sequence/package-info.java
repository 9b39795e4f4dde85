/**
 * The sequences that are leased to this node, from which it draws without a trip to the catalog.
 *
 * <p>The catalog names one holder, and how many values it may draw. Other nodes send their draws to
 * that holder, or have it end the lease. One that fails loses the lease by force, and all its
 * values then count as drawn. It may not know, so no value is shown until the catalog has confirmed
 * the lease's lineage. See testing/model/leases.pml.
 */
@NullMarked
package turntable.engine.sequence;

import org.jspecify.annotations.NullMarked;
