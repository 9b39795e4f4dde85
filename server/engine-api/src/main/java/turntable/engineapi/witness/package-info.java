/**
 * Running a statement's queries on small tables that come with the request, to compare the
 * dialects. Nothing is stored.
 */
@NullMarked
package turntable.engineapi.witness;

import org.jspecify.annotations.NullMarked;
