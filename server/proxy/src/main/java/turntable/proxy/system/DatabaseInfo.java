package turntable.proxy.system;

import java.util.Optional;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;

/** A row of pg_database. {@code id} is as {@link Entries#database()}. */
record DatabaseInfo(long id, String name, long owner) {
  private static final long FIRST_OID = 5;

  static Stream<DatabaseInfo> all(Directory directory) {
    return Stream.concat(
        Stream.of(
            new DatabaseInfo(
                Entries.FIRST_DATABASE,
                directory.session().firstDatabase(),
                Directory.SYSTEM_ROLE)),
        directory
            .entries()
            .ofKind(Entry.Kind.DATABASE)
            .map(item -> new DatabaseInfo(item.id(), item.name(), item.access().owner())));
  }

  /** An unknown name is an error; an unknown oid is not. */
  static Optional<DatabaseInfo> find(Object nameOrOid, Directory directory) {
    long oid =
        nameOrOid instanceof String name
            ? oidOf(
                DatabaseRights.idOf(name, directory.session().firstDatabase(), directory.entries()))
            : (Long) nameOrOid;
    return all(directory).filter(database -> database.oid() == oid).findFirst();
  }

  static long oidOf(long id) {
    return id == Entries.FIRST_DATABASE ? FIRST_OID : id;
  }

  long oid() {
    return oidOf(id);
  }
}
