package turntable.sql.plan;

import turntable.sql.type.SqlType;

/**
 * A value that one plan node makes. The id is unique within a query; the name is only for people.
 */
public record Column(int id, String name, SqlType type) {}
