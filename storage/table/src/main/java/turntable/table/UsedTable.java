package turntable.table;

import turntable.sql.schema.Definition;

/** A table that a node has read or written under this definition, at this position of the log. */
public record UsedTable(long id, long position, Definition.Table definition) {}
