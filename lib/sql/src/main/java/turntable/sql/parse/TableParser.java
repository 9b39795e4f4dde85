package turntable.sql.parse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.CheckConstraint;
import turntable.sql.syntax.SchemaChange.ColumnDefinition;
import turntable.sql.syntax.SchemaChange.Constraint;
import turntable.sql.syntax.SchemaChange.CreateTable;
import turntable.sql.syntax.SchemaChange.CreateTableAs;
import turntable.sql.syntax.SchemaChange.IdentitySpec;
import turntable.sql.syntax.SchemaChange.KeyConstraint;
import turntable.sql.syntax.SchemaChange.LikeTable;
import turntable.sql.syntax.SchemaChange.OnCommit;
import turntable.sql.syntax.SchemaChange.SequenceOptions;
import turntable.sql.syntax.SchemaChange.TableHeader;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement.Option;
import turntable.sql.syntax.TypeName;

/** CREATE TABLE, with the column and constraint definitions that ALTER TABLE shares. */
final class TableParser {
  private static final Map<String, String> SERIAL_TYPES =
      Map.of(
          "smallserial",
          "int2",
          "serial2",
          "int2",
          "serial",
          "int4",
          "serial4",
          "int4",
          "bigserial",
          "int8",
          "serial8",
          "int8");
  private static final Set<String> STARTS_CONSTRAINT =
      Keywords.words("constraint primary unique check foreign");
  private static final Set<String> LIKE_OPTIONS =
      Keywords.words(
          "comments compression constraints defaults generated identity indexes statistics storage");

  private TableParser() {}

  static SchemaChange createTable(Tokens in, boolean temporary, boolean unlogged) {
    boolean ifNotExists = SchemaParser.ifNotExists(in);
    QualifiedName name = in.qualifiedName();
    in.refuse("a typed table", "of");
    if (in.accept("partition", "of")) {
      QualifiedName parent = in.qualifiedName();
      in.refuse("a constraint or a default in PARTITION OF", "(");
      SchemaChange.PartitionBound bound = PartitionParser.bound(in);
      SchemaChange.PartitionBy by = PartitionParser.partitionBy(in);
      return new SchemaChange.CreatePartition(
          header(in, name, temporary, unlogged, ifNotExists), parent, bound, by);
    }
    if (!in.at("(") || (in.peek(1).isName() && (in.peek(2).is(",") || in.peek(2).is(")")))) {
      List<String> names = in.columnNames();
      TableHeader header = header(in, name, temporary, unlogged, ifNotExists);
      in.expect("as");
      in.refuse("CREATE TABLE AS EXECUTE", "execute");
      Sourced<Query> query = in.sourced(QueryParser::query);
      return new CreateTableAs(
          header,
          names,
          query,
          in.accept("with", "data") || !in.accept("with", "no", "data"),
          false);
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    List<Constraint> constraints = new ArrayList<>();
    List<LikeTable> likes = new ArrayList<>();
    in.expect("(");
    for (boolean more = !in.at(")"); more; more = in.accept(",")) {
      if (atConstraint(in)) {
        constraints.add(tableConstraint(in));
      } else if (in.accept("like")) {
        likes.add(like(in, columns.size()));
      } else {
        columns.add(column(in));
        constraints.addAll(columns.getLast().constraints());
      }
    }
    in.expect(")");
    SchemaChange.PartitionBy by = PartitionParser.partitionBy(in);
    return new CreateTable(
        header(in, name, temporary, unlogged, ifNotExists), columns, constraints, likes, by);
  }

  private static TableHeader header(
      Tokens in, QualifiedName name, boolean temporary, boolean unlogged, boolean ifNotExists) {
    in.refuse("table inheritance", "inherits");

    if (!in.accept("using", "heap")) {
      in.refuse("a table access method", "using");
    }
    List<Option> storage = in.accept("without", "oids") ? List.of() : storageOptions(in);
    OnCommit onCommit = OnCommit.UNSTATED;
    if (in.accept("on", "commit")) {
      onCommit =
          in.accept("preserve", "rows")
              ? OnCommit.PRESERVE_ROWS
              : in.accept("delete", "rows") ? OnCommit.DELETE_ROWS : OnCommit.DROP;
      if (onCommit == OnCommit.DROP) {
        in.expect("drop");
      }
    }
    tablespace(in);
    return new TableHeader(name, temporary, unlogged, ifNotExists, storage, onCommit);
  }

  static List<Option> storageOptions(Tokens in) {
    return in.accept("with") ? in.parenthesizedList(TableParser::storageOption) : List.of();
  }

  static Option storageOption(Tokens in) {
    String name = in.label();
    return new Option(
        in.accept(".") ? name + "." + in.label() : name,
        in.accept("=") ? List.of(StatementParser.optionValue(in)) : List.of());
  }

  private static void tablespace(Tokens in) {
    if (!in.accept("tablespace", "pg_default")) {
      in.refuse("a tablespace", "tablespace");
    }
  }

  private static LikeTable like(Tokens in, int index) {
    QualifiedName table = in.qualifiedName();
    Set<String> including = new HashSet<>();
    while (in.at("including") || in.at("excluding")) {
      boolean include = in.next().is("including");
      if (!in.at("all") && !LIKE_OPTIONS.contains(in.peek().symbol())) {
        throw in.unexpected();
      }
      Set<String> words = in.accept("all") ? LIKE_OPTIONS : Set.of(in.next().text());
      if (include) {
        including.addAll(words);
      } else {
        including.removeAll(words);
      }
    }
    return new LikeTable(table, index, Set.copyOf(including));
  }

  static ColumnDefinition column(Tokens in) {
    return column(in.name(), in);
  }

  static ColumnDefinition column(String name, Tokens in) {
    TypeName type = TypeParser.type(in);
    in.refuse("a column's COMPRESSION", "compression");
    String behindSerial = type.array() ? null : SERIAL_TYPES.get(type.name().name());
    Boolean notNull = behindSerial != null ? Boolean.TRUE : null;
    Sourced<Expression> defaultValue = null;
    IdentitySpec identity = null;
    String collation = null;
    Sourced<Expression> generated = null;
    List<Constraint> constraints = new ArrayList<>();
    while (!in.at(",") && !in.at(")") && !in.atStatementEnd()) {
      String constraintName = in.accept("constraint") ? in.name() : null;
      int position = in.position();
      boolean hasDefault =
          defaultValue != null || identity != null || generated != null || behindSerial != null;
      if (hasDefault && (in.at("default") || in.at("generated"))) {
        throw Tokens.syntaxError(
            "multiple default values specified for column \"" + name + '"', position);
      }
      if (in.at("not", "null") || in.at("null")) {
        boolean stated = in.accept("not");
        in.next();
        notNull = nullability(notNull, stated, name, position);
      } else if (in.accept("default")) {
        defaultValue = in.sourced(ExpressionParser::restricted);
      } else if (in.at("generated", "always", "as", "(")) {
        in.expect("generated", "always", "as");
        generated = in.parenthesized(t -> t.sourced(ExpressionParser::expression));
        in.expect("stored");
      } else if (in.at("generated")) {
        identity = identity(in);
        notNull = nullability(notNull, true, name, position);
      } else if (in.at("collate")) {
        collation = collation(in);
      } else {
        constraints.add(
            in.at("references")
                ? ForeignKeyParser.references(in, constraintName, List.of(name))
                : constraint(in, constraintName, _ -> List.of(name)));
      }
    }
    TypeName stored =
        behindSerial == null
            ? type
            : TypeParser.builtIn(behindSerial, type.modifiers(), type.name().position());
    return new ColumnDefinition(
        name,
        stored,
        collation,
        behindSerial != null,
        Boolean.TRUE.equals(notNull),
        defaultValue,
        identity,
        generated,
        constraints);
  }

  private static boolean nullability(
      @Nullable Boolean earlier, boolean notNull, String column, int position) {
    if (earlier != null && earlier != notNull) {
      throw Tokens.syntaxError(
          "conflicting NULL/NOT NULL declarations for column \"" + column + '"', position);
    }
    return notNull;
  }

  /** Reads an optional COLLATE that names the only order we have. */
  static @Nullable String collation(Tokens in) {
    if (!in.accept("collate")) {
      return null;
    }
    QualifiedName name = in.qualifiedName();
    Expression.Collate.requireByteOrder(name.name(), name.position());
    return name.name();
  }

  static IdentitySpec identity(Tokens in) {
    in.expect("generated");
    boolean always = always(in);
    in.expect("as");

    in.expect("identity");
    int position = in.position();
    SequenceOptions options =
        in.at("(") ? in.parenthesized(SchemaParser::sequenceOptions) : SequenceOptions.NONE;
    if (options.type() != null) {
      throw Tokens.syntaxError("conflicting or redundant options", position);
    }
    return new IdentitySpec(always, options);
  }

  static boolean always(Tokens in) {
    boolean always = in.accept("always");
    if (!always) {
      in.expect("by", "default");
    }
    return always;
  }

  static boolean atConstraint(Tokens in) {
    return STARTS_CONSTRAINT.contains(in.peek().symbol())
        || in.at("exclude", "using")
        || in.at("exclude", "(");
  }

  static Constraint tableConstraint(Tokens in) {
    String name = in.accept("constraint") ? in.name() : null;
    return in.accept("foreign", "key")
        ? ForeignKeyParser.references(in, name, keyColumns(in))
        : constraint(in, name, TableParser::keyColumns);
  }

  private static List<String> keyColumns(Tokens in) {

    return in.parenthesizedList(Tokens::name);
  }

  private static Constraint constraint(
      Tokens in, @Nullable String name, Function<Tokens, List<String>> columns) {

    in.refuse("an exclusion constraint", "exclude");
    Constraint constraint;
    if (in.accept("check")) {
      Sourced<Expression> condition =
          in.parenthesized(t -> t.sourced(ExpressionParser::expression));
      boolean noInherit = in.accept("no", "inherit");
      boolean notValid = in.accept("not", "valid");
      constraint =
          new CheckConstraint(name, condition, noInherit || in.accept("no", "inherit"), notValid);
    } else {
      boolean primary = in.accept("primary");
      in.expect(primary ? "key" : "unique");
      boolean nullsEqual = !primary && nullsEqual(in);
      constraint =
          new KeyConstraint(
              name,
              primary,
              indexOptions(
                  in, IndexShape.ofColumns(columns.apply(in)).withNullsEqual(nullsEqual), false));
    }
    in.accept("not", "deferrable");
    in.accept("initially", "immediate");
    in.refuse("a deferrable constraint", "deferrable", "initially");
    if (in.at("not", "valid")) {
      throw in.unsupported("NOT VALID");
    }
    return constraint;
  }

  private static boolean nullsEqual(Tokens in) {
    return !in.accept("nulls", "distinct") && in.accept("nulls", "not", "distinct");
  }

  /** Reads the clauses that say how to lay out an index. */
  static IndexShape indexOptions(Tokens in, IndexShape keys, boolean ofIndex) {
    List<String> included = in.accept("include") ? keyColumns(in) : List.of();
    boolean nullsEqual = ofIndex ? nullsEqual(in) : keys.nullsEqual();
    List<Option> storage = storageOptions(in);
    in.accept("using", "index");
    tablespace(in);
    return new IndexShape(
        keys.method(), keys.keys(), IndexShape.named(included), storage, null, nullsEqual);
  }
}
