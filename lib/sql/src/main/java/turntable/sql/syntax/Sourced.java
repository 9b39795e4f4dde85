package turntable.sql.syntax;

/** A piece of syntax with its source text, for whatever is stored or sent on as text. */
public record Sourced<T>(T tree, String text) {}
