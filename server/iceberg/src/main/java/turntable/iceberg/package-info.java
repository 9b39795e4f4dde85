/**
 * Shows the tables to Iceberg's readers: a read-only REST catalog, and the two S3 requests that
 * fetch files. It keeps no state that matters. Tokens and keys are signed, files are in the blob
 * store, and rights are checked at each request against confirmed definitions.
 */
@NullMarked
package turntable.iceberg;

import org.jspecify.annotations.NullMarked;
