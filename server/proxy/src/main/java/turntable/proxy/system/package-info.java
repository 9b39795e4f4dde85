/**
 * pg_catalog, information_schema and turntable.*, and the functions that read them. Rows are
 * computed for each scan from the statement's own view of the catalog entries, so they are never
 * stale. A scan that names an id, a name or a schema seeks, and costs the same however many tables
 * exist.
 */
@NullMarked
package turntable.proxy.system;

import org.jspecify.annotations.NullMarked;
