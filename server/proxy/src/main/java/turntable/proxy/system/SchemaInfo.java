package turntable.proxy.system;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;

/** A schema: a stored one, or a system one, which has no item. */
record SchemaInfo(long id, String name, @Nullable Item item) {
  static final long CATALOG_ID = 11;
  static final List<SchemaInfo> SYSTEM =
      List.of(
          new SchemaInfo(CATALOG_ID, "pg_catalog", null),
          new SchemaInfo(13_207, "information_schema", null),
          new SchemaInfo(15_000, "turntable", null));

  static SchemaInfo of(Item item) {
    return new SchemaInfo(item.id(), item.name(), item);
  }

  static @Nullable SchemaInfo system(String name) {
    for (SchemaInfo schema : SYSTEM) {
      if (schema.name().equals(name)) {
        return schema;
      }
    }
    return null;
  }

  boolean temporary() {
    return name.startsWith("pg_temp_");
  }

  Access access() {
    return item == null ? Access.ownedBy(0) : item.access();
  }

  @Nullable String comment() {
    return item == null ? null : ((StoredObject.Schema) item.object()).comment();
  }
}
