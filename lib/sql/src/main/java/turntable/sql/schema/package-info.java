/** What the catalog stores about relations, and how a binder looks them up. */
@NullMarked
package turntable.sql.schema;

import org.jspecify.annotations.NullMarked;
