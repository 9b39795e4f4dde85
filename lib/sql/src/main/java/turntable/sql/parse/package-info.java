/**
 * Turns PostgreSQL 15 text into syntax trees, in time and memory that grow in step with the text.
 *
 * <p>The {@code Lexer} makes tokens, and the {@code Parser} hands each family of statements to its
 * own class. {@code LiteralLifter} turns literals into parameters, so that similar texts share a
 * plan. A {@code TextForm} recognises such a text again without the lexer.
 */
@NullMarked
package turntable.sql.parse;

import org.jspecify.annotations.NullMarked;
