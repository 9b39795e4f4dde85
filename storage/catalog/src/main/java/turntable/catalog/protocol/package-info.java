/** The messages between the catalog's clients and its members. */
@NullMarked
package turntable.catalog.protocol;

import org.jspecify.annotations.NullMarked;
