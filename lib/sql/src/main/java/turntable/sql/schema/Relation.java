package turntable.sql.schema;

import java.util.List;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A named relation. Its id is never reused.
 *
 * @param triggered the writes to a table that may fire a trigger, its partitions' included; or
 *     those to a view that a trigger makes in its stead
 */
public record Relation(
    long id,
    String schema,
    String name,
    Definition definition,
    long oid,
    List<Trigger.Event> triggered) {
  public Relation(long id, String schema, String name, Definition definition, long oid) {
    this(id, schema, name, definition, oid, List.of());
  }

  public Relation triggeredBy(List<Trigger.Event> events) {
    return events.equals(triggered)
        ? this
        : new Relation(id, schema, name, definition, oid, events);
  }

  /** {@code oid} is the id that clients know it by, which differs once it has been attached. */
  public Relation(long id, String schema, String name, Definition definition) {
    this(id, schema, name, definition, id);
  }

  /** It has the one table whose keys are locks, and belongs to no database. */
  public static final String ADVISORY_SCHEMA = "pg_advisory";

  /** The id of the type of its rows, if it has one; else zero. */
  public long rowTypeId() {
    return definition instanceof Definition.Table
            || definition instanceof Definition.View
            || definition instanceof Definition.Composite
        ? ObjectIds.rowType(id)
        : 0;
  }

  /** A mere record if there is no id for it. */
  public SqlType rowType() {
    return SqlType.of(TypeKind.RECORD).as(rowTypeId() == 0 ? null : new NamedType.Row(id, name));
  }
}
