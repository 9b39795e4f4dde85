package turntable.sql.schema;

/** A named relation. Its id is never reused. */
public record Relation(long id, String schema, String name, Definition definition) {}
