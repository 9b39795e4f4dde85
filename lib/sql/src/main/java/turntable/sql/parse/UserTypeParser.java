package turntable.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.type.NamedType;

/** Enums, composite types and domains. Each entry point starts after the word TYPE or DOMAIN. */
final class UserTypeParser {
  private UserTypeParser() {}

  static SchemaChange createType(Tokens in) {
    QualifiedName name = in.qualifiedName();
    if (in.accept("as", "(")) {
      List<FromItem.TypedColumn> fields =
          in.at(")")
              ? List.of()
              : in.list(t -> new FromItem.TypedColumn(t.name(), TypeParser.type(t)));
      in.refuse("a collation in a composite type", "collate");
      in.expect(")");
      return new SchemaChange.CreateComposite(name, fields);
    }
    if (!in.accept("as", "enum")) {
      throw in.unsupported("CREATE TYPE other than for an enum or a composite type");
    }
    return new SchemaChange.CreateEnum(
        name, in.accept("(", ")") ? List.of() : in.parenthesizedList(Tokens::string));
  }

  static SchemaChange createDomain(Tokens in) {
    QualifiedName name = in.qualifiedName();
    in.accept("as");
    int position = in.position();
    SchemaChange.ColumnDefinition value = TableParser.column(NamedType.Domain.VALUE, in);
    if (value.serial()) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "type \"serial\" does not exist")
          .at(position);
    }
    if (value.identity() != null
        || value.generated() != null
        || !value.constraints().stream().allMatch(SchemaChange.CheckConstraint.class::isInstance)) {
      throw Tokens.syntaxError(
          "only NOT NULL and CHECK constraints are possible for domains", position);
    }
    return new SchemaChange.CreateDomain(name, value);
  }

  static SchemaChange alter(Tokens in, SchemaChange.ObjectKind kind) {
    QualifiedName name = in.qualifiedName();
    return new SchemaChange.Alter(kind, name, false, List.of(alteration(in, kind)));
  }

  private static SchemaChange.Alteration alteration(Tokens in, SchemaChange.ObjectKind kind) {
    SchemaChange.Alteration move = move(in);
    return move != null ? move : kind == SchemaChange.ObjectKind.TYPE ? ofEnum(in) : ofDomain(in);
  }

  /** A new name, schema or owner; or else null. */
  static SchemaChange.@Nullable Alteration move(Tokens in) {
    if (in.accept("rename", "to")) {
      return new SchemaChange.RenameTo(in.name());
    }
    if (in.accept("set", "schema")) {
      return new SchemaChange.SetSchema(in.name());
    }
    if (in.accept("owner", "to")) {
      return new SchemaChange.SetOwner(in.role());
    }
    return null;
  }

  private static SchemaChange.Alteration ofEnum(Tokens in) {
    if (in.accept("rename", "value")) {
      String label = in.string();
      in.expect("to");
      return new SchemaChange.RenameLabel(label, in.string());
    }
    if (!in.accept("add", "value")) {
      throw in.at("drop", "value") ? in.unexpected() : AlterParser.other(in, "ALTER TYPE");
    }
    boolean ifNotExists = SchemaParser.ifNotExists(in);
    String label = in.string();
    String side = in.acceptAny("before", "after");
    return new SchemaChange.AddLabel(
        label, ifNotExists, side.isEmpty() ? null : in.string(), side.equals("before"));
  }

  private static SchemaChange.Alteration ofDomain(Tokens in) {
    if (in.accept("add")) {
      return new SchemaChange.AddConstraint(TableParser.tableConstraint(in));
    }
    if (in.accept("validate", "constraint")) {
      return new SchemaChange.ValidateConstraint(in.name());
    }
    if (in.at("rename", "constraint") && in.accept("rename")) {
      return AlterParser.rename(in);
    }
    if (in.at("drop", "constraint") && in.accept("drop")) {
      return AlterParser.drop(in);
    }
    if (!in.peek(1).is("default") && !in.peek(1).is("not")) {
      throw in.unexpected();
    }
    return AlterParser.alterColumn(in, NamedType.Domain.VALUE);
  }
}
