package turntable.proxy.system;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.sql.schema.Access;
import turntable.sql.schema.StoredObject;

/** A row of pg_default_acl. {@code schema} is 0 for the whole database. */
record DefaultAcl(long schema, Access.Default rights) {
  static Contents<DefaultAcl> contents() {
    return new Contents<>(Contents.FEW, seek -> all(seek.directory().entries()))
        .with("oid", row -> row.rights.id())
        .with("defaclrole", row -> row.rights.role())
        .with("defaclnamespace", DefaultAcl::schema)
        .with("defaclobjtype", row -> row.rights.kind().charAt(0))
        .with("defaclacl", (row, directory) -> row.items(directory));
  }

  private static Stream<DefaultAcl> all(Entries entries) {
    return Stream.concat(
            Stream.ofNullable(DatabaseRights.holder(entries)),
            entries.ofKind(Entry.Kind.SCHEMA).filter(entries::isHere))
        .flatMap(holder ->
            ((StoredObject.Schema) holder.object())
                .defaults().stream()
                    .map(each ->
                        new DefaultAcl(
                            holder.kind() == Entry.Kind.SCHEMA ? holder.id() : 0, each)));
  }

  /** A schema's only add to the database's, so they lack the owner's own. */
  private List<String> items(Directory directory) {
    char kind = rights.kind().charAt(0);
    List<String> own =
        schema == 0 ? List.of() : Grants.items(Access.ownedBy(rights.role()), kind, directory);
    return Grants.items(new Access(rights.role(), rights.grants()), kind, directory).stream()
        .filter(item -> !own.contains(item))
        .toList();
  }
}
