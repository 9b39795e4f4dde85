package turntable.metadata;

import java.util.Optional;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.sql.schema.Extension;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredObject;

/** An extension of a database, with the schema that records it. */
public record InstalledExtension(Item schema, Extension extension) {
  public static Stream<InstalledExtension> all(Entries entries) {
    return entries
        .ofKind(Entry.Kind.SCHEMA)
        .filter(entries::isHere)
        .flatMap(schema ->
            ((StoredObject.Schema) schema.object())
                .extensions().stream().map(each -> new InstalledExtension(schema, each)));
  }

  public static Optional<InstalledExtension> named(String name, Entries entries) {
    return all(entries).filter(each -> each.extension.name().equals(name)).findFirst();
  }

  /** The one that a routine is a member of. */
  public static Optional<InstalledExtension> of(Item routine, Entries entries) {
    return routine.routine().language() == Routine.Language.C
        ? all(entries).filter(each -> each.extension.has(routine.routine())).findFirst()
        : Optional.empty();
  }
}
