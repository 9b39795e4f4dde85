package turntable.proxy.ddl.edit;

import java.util.List;
import java.util.stream.Stream;
import turntable.catalog.api.Entry;
import turntable.metadata.Entries;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.StoredObject;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The types that a definition can use, and the enums and domains that it does. */
public final class UsedTypes {
  private UsedTypes() {}

  /** Returns the type, if a column can have it. */
  public static SqlType storable(String column, SqlType type) {
    if (type.element().equals(SqlType.REFCURSOR)) {
      throw SqlException.unsupported("a column of type refcursor");
    }
    return switch (type.kind()) {
      case VOID, RECORD, UNKNOWN ->
          throw type.named() instanceof NamedType.Row
              ? SqlException.unsupported("a column of a composite or row type")
              : new SqlException(
                  SqlState.INVALID_TABLE_DEFINITION,
                  "column \"" + column + "\" has pseudo-type " + Types.displayName(type));
      case REGCLASS, REGPROC, REGPROCEDURE, REGNAMESPACE, REGTYPE ->
          throw SqlException.unsupported("a column of type " + Types.displayName(type));
      default -> type;
    };
  }

  /** An index names only the types of its columns, and a domain's check only those of its base. */
  public static StoredObject.Rel recordedIn(StoredObject.Rel rel, Entries entries) {
    Definition.View view = rel.view();
    if (view != null && view.query().olderText() != null) {
      return rel;
    }
    if (!entries.hasAny(Entry.Kind.TYPE)) {
      return rel.withTypeIds(List.of());
    }
    Stream<SqlType> ofColumns =
        rel.definition() instanceof Definition.Type(SqlType type)
                && type.named() instanceof NamedType.Domain domain
            ? Stream.of(domain.base())
            : rel.definition().columns().stream().map(TableColumn::type);
    return rel.withTypeIds(
        Stream.concat(ofColumns, rel.trees().flatMap(tree -> namedIn(tree, entries)))
            .flatMap(type -> type.declared().stream())
            .map(NamedType::entryId)
            .distinct()
            .toList());
  }

  /** In casts, as the types of constants, and as values of the type regtype. */
  public static Stream<SqlType> namedIn(StoredTree tree, Entries entries) {
    return tree.all(Record.class)
        .flatMap(node ->
            switch (node) {
              case TypeName name -> Stream.of(name.name().id());
              case Expression.Constant constant ->
                  Stream.of(constant.type(), constant.names(TypeKind.REGTYPE));
              default -> Stream.<Long>empty();
            })
        .flatMap(oid -> Stream.ofNullable(entries.type(oid)));
  }

  /** For what is bound with no other entry at hand. */
  public static StoredTree withoutRowTypes(StoredTree tree, String place) {
    if (tree.rowTypes().findAny().isPresent()) {
      throw SqlException.unsupported("naming a composite or row type in " + place);
    }
    return tree;
  }
}
