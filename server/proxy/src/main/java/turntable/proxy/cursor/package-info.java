/**
 * Portals and cursors: named positions in the answers of queries.
 *
 * <p>A cursor keeps a view of its tables from when it was declared, and starts at its first fetch.
 * If it locks rows or calls functions, it does so for as many rows as the client wants.
 */
@NullMarked
package turntable.proxy.cursor;

import org.jspecify.annotations.NullMarked;
