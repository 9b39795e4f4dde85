package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.ObjectIds;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.IntervalModifier;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** Finds the type that a name stands for. */
final class TypeNames {
  private static final String CATALOG = "pg_catalog";

  private TypeNames() {}

  static SqlType resolve(TypeName name, Binding binding, boolean stored) {
    SqlType type = resolve(name, binding.slots().namespace());
    dependOn(type, binding, stored);
    Relation rows = binding.slots().relationOf(type);
    if (rows != null && !stored) {
      binding.slots().need(rows, Access.Privilege.USAGE);
    }
    return type;
  }

  /** Naming a declared type takes a right on its schema, unless a stored tree does so. */
  static void dependOn(SqlType type, Binding binding, boolean stored) {
    var _ = binding.slots().relationOf(type);
    if (type.named() instanceof NamedType.Declared declared) {
      Relation entry =
          new Relation(
              declared.entryId(),
              declared.schema(),
              declared.name(),
              new Definition.Type(declared.type()));
      binding.slots().dependOn(entry);
      if (!stored) {
        binding.slots().need(entry, Access.Privilege.USAGE);
      }
    }
  }

  static SqlType resolve(TypeName name, Namespace namespace) {
    try {
      SqlType type = find(name, namespace);
      return name.array() && (!type.array() || type.isDomain()) ? type.asArray() : type;
    } catch (SqlException e) {
      throw e.at(name.name().position());
    }
  }

  private static SqlType find(TypeName name, Namespace namespace) {
    Relation byId =
        name.name().id() == 0 ? null : namespace.find(ObjectIds.relationOf(name.name().id()));
    if (byId != null) {
      return byId.definition() instanceof Definition.Type(SqlType type) ? type : rowType(byId);
    }
    String stated = name.name().schema();
    String word = name.name().name();
    if (stated == null && Types.isBuiltIn(word) && !namespace.searchPath().contains(CATALOG)) {
      return builtIn(name);
    }
    for (String schema : stated == null ? namespace.searchPath() : List.of(stated)) {
      if (schema.equals(CATALOG) && Types.isBuiltIn(word)) {
        return builtIn(name);
      }
      SqlType declared = declared(schema, word, namespace);
      if (declared != null && !name.modifiers().isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name.name() + '"');
      }
      if (declared != null) {
        return declared;
      }
      if (namespace.hasRowType(schema, word)) {
        return rowType(requireNonNull(namespace.find(schema, word)));
      }
    }
    if ("information_schema".equals(stated)) {
      throw SqlException.unsupported("a domain of information_schema");
    }
    if (stated != null && !stated.equals(CATALOG)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "type \"" + name.name() + "\" does not exist");
    }
    return builtIn(name);
  }

  private static @Nullable SqlType declared(String schema, String word, Namespace namespace) {
    if (namespace.findType(schema, word)
        instanceof Relation(_, _, _, Definition.Type(SqlType type), long _, var _)) {
      return type;
    }
    return word.startsWith("_")
            && namespace.findType(schema, word.substring(1))
                instanceof Relation(_, _, _, Definition.Type(SqlType element), long _, var _)
        ? element.asArray()
        : null;
  }

  static SqlType rowType(Relation relation) {
    if (relation.rowTypeId() == 0) {
      throw SqlException.unsupported("naming the row type of \"" + relation.name() + '"');
    }
    return relation.rowType();
  }

  private static SqlType builtIn(TypeName name) {
    return name.intervalFields() == null
        ? Types.named(name.name().name(), name.modifiers())
        : IntervalModifier.type(
            name.intervalFields(), name.modifiers().isEmpty() ? -1 : name.modifiers().getFirst());
  }
}
