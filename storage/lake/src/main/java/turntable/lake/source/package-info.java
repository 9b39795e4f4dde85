/**
 * Describes a table in a lake from its metadata, and reads no data page. Each description takes the
 * one before, so that known files keep their row ids and cost no request. The {@link
 * turntable.parquet.Host} is called from several threads, and what it gives for the result is the
 * caller's to give back.
 */
@NullMarked
package turntable.lake.source;

import org.jspecify.annotations.NullMarked;
