package turntable.sql.type;

import turntable.sql.schema.ObjectIds;

/** A type that a schema holds. Its {@link SqlType} says how its values are held. */
public sealed interface NamedType {
  /** The id of the entry that defines it. */
  long entryId();

  /** For messages. */
  String name();

  long oid();

  default long arrayOid() {
    return ObjectIds.arrayType(entryId());
  }

  /** The type of a table's or a view's rows. */
  record Row(long entryId, String name) implements NamedType {
    @Override
    public long oid() {
      return ObjectIds.part(entryId, 0);
    }
  }
}
