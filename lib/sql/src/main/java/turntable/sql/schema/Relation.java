package turntable.sql.schema;

/** A named relation. Its id is never reused. */
public record Relation(long id, String schema, String name, Definition definition) {
  /** The id of the type of its rows, which only a table or a view has; else zero. */
  public long rowTypeId() {
    return definition instanceof Definition.Table || definition instanceof Definition.View
        ? ObjectIds.part(id, 0)
        : 0;
  }
}
