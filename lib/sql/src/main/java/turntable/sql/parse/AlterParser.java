package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.AddColumn;
import turntable.sql.syntax.SchemaChange.AddConstraint;
import turntable.sql.syntax.SchemaChange.AddIdentity;
import turntable.sql.syntax.SchemaChange.AdoptIndex;
import turntable.sql.syntax.SchemaChange.Alter;
import turntable.sql.syntax.SchemaChange.Alteration;
import turntable.sql.syntax.SchemaChange.ChangeIdentity;
import turntable.sql.syntax.SchemaChange.ChangeStorage;
import turntable.sql.syntax.SchemaChange.DropColumn;
import turntable.sql.syntax.SchemaChange.DropConstraint;
import turntable.sql.syntax.SchemaChange.DropExpression;
import turntable.sql.syntax.SchemaChange.DropIdentity;
import turntable.sql.syntax.SchemaChange.ObjectKind;
import turntable.sql.syntax.SchemaChange.OwnedBy;
import turntable.sql.syntax.SchemaChange.RenameColumn;
import turntable.sql.syntax.SchemaChange.RenameConstraint;
import turntable.sql.syntax.SchemaChange.RenameTo;
import turntable.sql.syntax.SchemaChange.SetDefault;
import turntable.sql.syntax.SchemaChange.SetEngine;
import turntable.sql.syntax.SchemaChange.SetNotNull;
import turntable.sql.syntax.SchemaChange.SetOwner;
import turntable.sql.syntax.SchemaChange.SetRowSecurity;
import turntable.sql.syntax.SchemaChange.SetSchema;
import turntable.sql.syntax.SchemaChange.SetType;
import turntable.sql.syntax.SchemaChange.ValidateConstraint;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TypeName;

/** ALTER TABLE and its relatives. */
final class AlterParser {
  private static final Set<String> IDENTITY_OPTIONS =
      Keywords.words("generated start increment minvalue maxvalue no cache cycle");

  private AlterParser() {}

  static Statement alter(Tokens in) {
    if (in.accept("system")) {
      return setting(in, Statement.AlterSystem::new);
    }
    if (in.accept("trigger")) {
      return TriggerParser.alter(in);
    }
    if (RoutineParser.atKind(in)) {
      return RoutineParser.alter(in);
    }
    ObjectKind kind = SchemaParser.kind(in, "ALTER");
    if (kind == ObjectKind.TYPE || kind == ObjectKind.DOMAIN) {
      return UserTypeParser.alter(in, kind);
    }
    boolean ifExists = SchemaParser.ifExists(in);
    QualifiedName name = kind == ObjectKind.SCHEMA ? in.bareName() : FromParser.relation(in);
    if (in.accept("rename")) {
      return new Alter(kind, name, ifExists, List.of(rename(in)));
    }
    if (in.accept("set", "schema")) {
      return new Alter(kind, name, ifExists, List.of(new SetSchema(in.name())));
    }
    if (in.accept("attach", "partition")) {
      return new Alter(
          kind,
          name,
          ifExists,
          List.of(
              new SchemaChange.Attach(
                  in.qualifiedName(),
                  kind == ObjectKind.INDEX ? null : PartitionParser.bound(in))));
    }
    if (kind == ObjectKind.TABLE && in.accept("detach", "partition")) {
      QualifiedName partition = in.qualifiedName();
      in.refuse("DETACH PARTITION CONCURRENTLY", "concurrently", "finalize");
      return new Alter(kind, name, ifExists, List.of(new SchemaChange.Detach(partition)));
    }
    if (kind == ObjectKind.SEQUENCE && !in.at("owner") && !in.at("set")) {
      return new Alter(kind, name, ifExists, sequence(in));
    }
    boolean ofOptions = kind == ObjectKind.VIEW && (in.at("set", "(") || in.at("reset", "("));
    if (kind != ObjectKind.TABLE
        && kind != ObjectKind.MATERIALIZED_VIEW
        && !in.at("owner")
        && !ofOptions) {
      throw other(in, "ALTER " + kind);
    }
    return new Alter(kind, name, ifExists, in.list(AlterParser::alteration));
  }

  /** Reads SET or RESET of a stored setting, and gives its name and values to {@code statement}. */
  static Statement setting(
      Tokens in, BiFunction<@Nullable String, List<String>, Statement> statement) {
    if (in.expectAny("set", "reset").equals("reset")) {
      return statement.apply(SessionParser.settingOrAll(in), List.of());
    }
    if (SessionParser.set(in) instanceof Statement.SetSetting set) {
      return statement.apply(set.name(), set.values());
    }
    throw in.unexpected();
  }

  private static List<Alteration> sequence(Tokens in) {
    List<Alteration> changes = new ArrayList<>();
    do {
      changes.add(
          in.accept("owned", "by")
              ? new OwnedBy(SchemaParser.owningColumn(in))
              : SchemaParser.sequenceChange(in));
    } while (!in.atStatementEnd() && !in.at(",") && !in.at(")") && !in.at("set"));
    return changes;
  }

  static Alteration rename(Tokens in) {
    if (in.accept("to")) {
      return new RenameTo(in.name());
    }
    boolean constraint = in.acceptAny("constraint", "column").equals("constraint");
    String name = in.name();
    in.expect("to");
    return constraint ? new RenameConstraint(name, in.name()) : new RenameColumn(name, in.name());
  }

  private static Alteration alteration(Tokens in) {
    if (in.accept("add")) {
      return add(in);
    }
    if (in.accept("drop")) {
      return drop(in);
    }
    if (in.accept("owner", "to")) {
      return new SetOwner(in.role());
    }
    if (in.accept("set", "engine")) {
      return engine(in);
    }
    if (in.at("set", "(") || in.at("reset", "(")) {
      return new ChangeStorage(
          in.next().is("set"), in.parenthesizedList(TableParser::storageOption));
    }
    if (in.accept("validate", "constraint")) {
      return new ValidateConstraint(in.name());
    }
    if (in.accept("replica", "identity")) {
      return in.accept("using", "index")
          ? new SchemaChange.SetReplicaIdentity('i', in.name())
          : new SchemaChange.SetReplicaIdentity(
              in.expectAny("default", "full", "nothing").charAt(0), "");
    }
    if (in.at("enable", "row")
        || in.at("disable", "row")
        || in.at("force")
        || in.at("no", "force")) {
      String verb =
          in.accept("no", "force") ? "no force" : in.expectAny("enable", "disable", "force");
      in.expect("row");
      in.expect("level");
      in.expect("security");
      return new SetRowSecurity(
          verb.equals("enable") || verb.equals("force"), verb.endsWith("force"));
    }
    Alteration triggers = TriggerParser.setting(in);
    if (triggers != null) {
      return triggers;
    }
    if (in.accept("alter", "constraint")) {
      return new SchemaChange.RetimeConstraint(in.name(), ForeignKeyParser.timing(in));
    }
    if (!in.accept("alter")) {
      throw other(in, "ALTER TABLE");
    }
    in.accept("column");
    return alterColumn(in, in.name());
  }

  private static Alteration engine(Tokens in) {
    int position = in.position();
    String engine = StatementParser.optionValue(in).toLowerCase(Locale.ROOT);
    if (!engine.equals("a") && !engine.equals("b")) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "engine \"" + engine + "\" does not exist")
          .with('H', "The engines are a and b.")
          .at(position);
    }
    return new SetEngine(engine, in.accept("force"));
  }

  private static Alteration add(Tokens in) {
    int mark = in.mark();
    String name = in.accept("constraint") ? in.name() : null;
    boolean primary = in.accept("primary", "key", "using", "index");
    if (primary || in.accept("unique", "using", "index")) {
      return new AdoptIndex(name, primary, in.name());
    }
    in.reset(mark);
    if (TableParser.atConstraint(in)) {
      return new AddConstraint(TableParser.tableConstraint(in));
    }
    in.accept("column");
    boolean ifNotExists = SchemaParser.ifNotExists(in);
    return new AddColumn(TableParser.column(in), ifNotExists);
  }

  static Alteration drop(Tokens in) {
    boolean constraint = in.acceptAny("constraint", "column").equals("constraint");
    boolean ifExists = SchemaParser.ifExists(in);
    String name = in.name();
    boolean cascade = SchemaParser.cascade(in);
    return constraint
        ? new DropConstraint(name, ifExists, cascade)
        : new DropColumn(name, ifExists, cascade);
  }

  static Alteration alterColumn(Tokens in, String column) {
    if (in.accept("set", "default")) {
      return new SetDefault(column, in.sourced(ExpressionParser::expression));
    }
    if (in.accept("drop", "default")) {
      return new SetDefault(column, null);
    }
    if (in.accept("set", "not", "null")) {
      return new SetNotNull(column, true);
    }
    if (in.accept("drop", "not", "null")) {
      return new SetNotNull(column, false);
    }
    if (in.accept("add")) {
      return new AddIdentity(column, TableParser.identity(in));
    }
    if (in.accept("drop", "identity")) {
      return new DropIdentity(column, SchemaParser.ifExists(in));
    }
    if (in.accept("drop", "expression")) {
      return new DropExpression(column, SchemaParser.ifExists(in));
    }
    if (in.accept("set", "statistics")) {
      return new SchemaChange.SetStatistics(column, in.signedInteger());
    }
    if (in.at("restart") || (in.at("set") && IDENTITY_OPTIONS.contains(in.peek(1).symbol()))) {
      Boolean always = in.accept("set", "generated") ? TableParser.always(in) : null;
      return new ChangeIdentity(column, always, SchemaParser.sequenceChange(in));
    }
    if (!in.accept("type") && !in.accept("set", "data", "type")) {
      throw other(in, "ALTER COLUMN");
    }
    TypeName type = TypeParser.type(in);
    String collation = TableParser.collation(in);
    return new SetType(
        column,
        type,
        collation,
        in.accept("using") ? in.sourced(ExpressionParser::expression) : null);
  }

  static SqlException other(Tokens in, String statement) {
    if (!in.at(Token.Kind.WORD)) {
      return in.unexpected();
    }
    String action =
        in.peek().text() + (in.peek(1).kind() == Token.Kind.WORD ? " " + in.peek(1).text() : "");
    return in.unsupported(statement + " ... " + action.toUpperCase(Locale.ROOT));
  }
}
