/**
 * PostgreSQL's types: their values in memory, their order, and their text and binary forms.
 *
 * <p>An {@code SqlType} names a type, and its {@code TypeCodec} reads, writes and compares values.
 * Whatever depends on the session, such as the time zone, the clock and sequences, comes from an
 * {@code Environment}.
 */
@NullMarked
package turntable.sql.type;

import org.jspecify.annotations.NullMarked;
