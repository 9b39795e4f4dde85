package turntable.proxy.system;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.Binder;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.schema.MissingRelations;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.RoutineChange;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.ObjectNames;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** The names of regclass, regtype, regnamespace, regproc and regprocedure values. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
record RegisteredNames(Directory directory) implements ObjectNames {
  private static final Pattern ID = Pattern.compile("[0-9]{1,10}");

  @Override
  public @Nullable String nameOf(TypeKind kind, long oid) {
    return switch (kind) {
      case REGCLASS ->
          directory.relation(oid) instanceof RelationInfo relation
              ? directory.shortestName(relation)
              : null;
      case REGNAMESPACE ->
          directory.schema(oid) instanceof SchemaInfo schema
              ? Identifiers.quote(schema.name())
              : null;
      case REGTYPE ->
          TypeInfo.find(oid, directory) instanceof TypeInfo type
              ? type.shortestName(directory)
              : BuiltIns.find("pg_type", oid) instanceof BuiltIns.Row row ? row.text("name") : null;
      case REGPROCEDURE ->
          procedures().filter(row -> row.id() == oid).map(this::signature).findFirst().orElse(null);
      case REGPROC -> {
        StoredRoutines stored = new StoredRoutines(directory);
        yield stored.find(oid).map(stored::shortestName).orElse(BuiltInFunctions.nameOf(oid));
      }
      default -> null;
    };
  }

  @Override
  public long oidOf(TypeKind kind, String name) {
    return switch (kind) {
      case REGCLASS -> directory.entries().oidOf(relation(name).id());
      case REGTYPE ->
          typeId(Parser.parseTypeName(name, directory.session().namespace().database()));
      case REGNAMESPACE -> schema(Parser.parseRelationName(name).toString()).id();
      case REGPROCEDURE -> procedure(name);
      default -> {
        QualifiedName function = Parser.parseRelationName(name);
        requireUsable(function);
        yield BuiltInFunctions.oidOf(
            function, new StoredRoutines(directory).named(function).map(Item::id));
      }
    };
  }

  private Stream<BuiltIns.Row> procedures() {
    return Stream.concat(BuiltIns.rows("pg_proc"), new StoredRoutines(directory).rows());
  }

  private String signature(BuiltIns.Row row) {
    StoredRoutines stored = new StoredRoutines(directory);
    return stored
            .find(row.id())
            .filter(item -> !stored.isVisible(item))
            .map(stored::qualifiedName)
            .orElse(Identifiers.quote(row.text("proname")))
        + ID.matcher(row.text("proargtypes"))
            .results()
            .map(type -> nameOf(TypeKind.REGTYPE, Long.parseLong(type.group())))
            .collect(Collectors.joining(",", "(", ")"));
  }

  private long procedure(String text) {
    RoutineChange.Target target = Parser.parseRoutineName(text);
    requireUsable(target.name());
    if (BuiltInFunctions.exists(target.name())) {
      String types =
          requireNonNull(target.parameters()).stream()
              .map(each ->
                  each.type() instanceof RoutineChange.Named(TypeName type)
                      ? Long.toString(typeId(type))
                      : "")
              .collect(Collectors.joining(" "));
      for (BuiltIns.Row row : BuiltInFunctions.named(target.name().name())) {
        if (row.text("proargtypes").equals(types)) {
          return row.id();
        }
      }
    }
    return new StoredRoutines(directory).withSignature(text).id();
  }

  /** A stored name, or an array of them, as this session would write it. */
  String shown(SqlType type, String stored) {
    try {
      if (type.array()) {
        TypeCodec texts = Types.codec(SqlType.TEXT.asArray());
        return texts.toText(shownAll(type, texts.fromText(stored, FixedZone.UTC)), FixedZone.UTC);
      }
      TypeKind kind = type.kind();
      long oid = ID.matcher(stored).matches() ? Long.parseLong(stored) : oidOf(kind, stored);
      SqlType builtIn = kind == TypeKind.REGTYPE ? Types.ofOid((int) oid) : null;
      return builtIn != null
          ? Types.displayName(builtIn)
          : Objects.requireNonNullElse(nameOf(kind, oid), stored);
    } catch (SqlException _) {
      return stored;
    }
  }

  private Object shownAll(SqlType type, Object names) {
    return names instanceof List<?> elements
        ? elements.stream()
            .<@Nullable Object>map(each -> each == null ? null : shownAll(type, each))
            .toList()
        : shown(type.element(), (String) names);
  }

  @Override
  public List<Long> ancestors(long oid) {
    return PartitionCatalogs.ancestors(oid, directory).stream()
        .map(directory.entries()::oidOf)
        .toList();
  }

  /** A bare name needs no check, as the search path holds only schemas that the role may use. */
  private void requireUsable(QualifiedName name) {
    if (name.schema() != null) {
      directory.rights().requireUsable(name.schema());
    }
  }

  private long typeId(TypeName name) {
    requireUsable(name.name());
    try {
      return ownTypeId(name);
    } catch (SqlException e) {
      BuiltIns.Row lacked =
          e.state() != SqlState.FEATURE_NOT_SUPPORTED
                  || !"pg_catalog".equals(name.name().orIn("pg_catalog").schema())
              ? null
              : BuiltIns.rows("pg_type")
                  .filter(row ->
                      List.of(row.text("typname"), row.text("name")).contains(name.name().name()))
                  .findFirst()
                  .orElse(null);
      if (lacked == null) {
        throw e;
      }
      return name.array() && lacked.number("typarray") != 0
          ? lacked.number("typarray")
          : lacked.id();
    }
  }

  private long ownTypeId(TypeName name) {
    RelationInfo relation =
        Types.exists(name.name().name())
            ? null
            : directory.resolve(name.name().schema(), name.name().name());
    return relation != null && TypeCatalogs.rowType(relation) != 0
        ? TypeInfo.oid(
            name.array()
                ? relation.asRelation().rowType().asArray()
                : relation.asRelation().rowType())
        : TypeInfo.oid(Binder.resolveType(name, directory.session().namespace()));
  }

  /** Null where {@link #oidOf} would say that there is no such object. */
  @Nullable Long oidOrNull(TypeKind kind, String name) {
    try {
      return oidOf(kind, name);
    } catch (SqlException e) {
      if (Set.of(
              SqlState.UNDEFINED_TABLE,
              SqlState.UNDEFINED_FUNCTION,
              SqlState.AMBIGUOUS_FUNCTION,
              SqlState.UNDEFINED_OBJECT,
              SqlState.INVALID_SCHEMA_NAME,
              SqlState.FEATURE_NOT_SUPPORTED)
          .contains(e.state())) {
        return null;
      }
      throw e;
    }
  }

  RelationInfo relation(String text) {
    QualifiedName name = Parser.parseRelationName(text, directory.session().namespace().database());
    requireUsable(name);
    RelationInfo relation = directory.resolve(name.schema(), name.name());
    if (relation == null) {
      if (name.schema() != null) {
        schema(name.schema());
      }
      throw MissingRelations.error(name);
    }
    return relation;
  }

  /** An argument that is a relation's name, or an id that may name nothing. */
  @Nullable RelationInfo relation(Object nameOrId) {
    return nameOrId instanceof String name
        ? relation(name)
        : directory.relation((long) (Long) nameOrId);
  }

  SchemaInfo schema(String name) {
    SchemaInfo schema = directory.schema(name);
    if (schema == null) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
    }
    return schema;
  }

  static ColumnInfo column(RelationInfo relation, String name) {
    return ColumnInfo.of(relation)
        .filter(c -> c.column().name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"" + name + "\" of relation \"" + relation.name() + "\" does not exist"));
  }
}
