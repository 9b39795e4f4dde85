package turntable.proxy.system;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;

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

  /** Null while nothing has been granted or revoked. */
  @Nullable List<String> acl(Directory directory) {
    Item holder = DatabaseRights.holder(directory.entries().in(id));
    return holder == null || holder.access().grants().isEmpty()
        ? null
        : Grants.items(DatabaseRights.inFull(holder.access()), 'd', directory);
  }

  long oid() {
    return oidOf(id);
  }
}
