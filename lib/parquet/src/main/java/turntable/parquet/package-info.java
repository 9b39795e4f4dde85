/**
 * Reads other programs' Parquet files into the kernel's vectors. {@link
 * turntable.parquet.ParquetFile} has the footer, and a {@link turntable.parquet.FileScan} asks for
 * only the ranges of bytes that hold the rows and columns that it needs.
 *
 * <p>A value is read exactly or refused, and only if its row is wanted. Every size in a file is
 * only a claim, so nothing large is allocated without asking the caller. Damage gives {@code
 * XX001}; the caller knows the file's name, and adds it. journal/decisions/columnar-reader.md says
 * why the pages are decoded here and not by Parquet's library.
 */
@NullMarked
package turntable.parquet;

import org.jspecify.annotations.NullMarked;
