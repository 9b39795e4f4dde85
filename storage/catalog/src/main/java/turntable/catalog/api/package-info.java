/**
 * What other nodes say to the catalog and hear back. Table contents and definitions are opaque
 * bytes here.
 *
 * <p>A statement asks the {@code Catalog} for a {@code ReadPoint}, which has each table's head and
 * {@code Route}. A write submits a {@code Commit}, with a {@code Part} for each table, and gets an
 * {@code Outcome}.
 */
@NullMarked
package turntable.catalog.api;

import org.jspecify.annotations.NullMarked;
