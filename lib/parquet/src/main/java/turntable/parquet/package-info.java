/**
 * Reads the flat columns of a Parquet file that a client sent. Every size in such a file is only a
 * claim, so nothing is allocated without asking the caller. That is why the pages are decoded here:
 * Parquet's own decoders allocate what a header tells them to.
 */
@NullMarked
package turntable.parquet;

import org.jspecify.annotations.NullMarked;
