package turntable.sql.parse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.SchemaChange.ChangeSequence;
import turntable.sql.syntax.SchemaChange.ColumnOf;
import turntable.sql.syntax.SchemaChange.Comment;
import turntable.sql.syntax.SchemaChange.CreateIndex;
import turntable.sql.syntax.SchemaChange.CreateSchema;
import turntable.sql.syntax.SchemaChange.CreateSequence;
import turntable.sql.syntax.SchemaChange.CreateView;
import turntable.sql.syntax.SchemaChange.Drop;
import turntable.sql.syntax.SchemaChange.ObjectKind;
import turntable.sql.syntax.SchemaChange.Restart;
import turntable.sql.syntax.SchemaChange.SequenceOptions;
import turntable.sql.syntax.SchemaChange.Truncate;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.TypeName;

/** CREATE, DROP, TRUNCATE and COMMENT. Each entry point starts after its statement's first word. */
final class SchemaParser {
  /** The first words of the kinds of object that PostgreSQL has and we lack. */
  private static final Set<String> OTHER_OBJECTS =
      Keywords.words(
          """
          access aggregate cast collation constraint conversion database default domain event extension foreign
          function language large materialized operator owned policy procedural procedure publication
          recursive role routine rule server statistics subscription system tablespace text transform trigger
          trusted type user\
          """);

  private SchemaParser() {}

  static SchemaChange create(Tokens in) {
    boolean orReplace = in.accept("or", "replace");
    if (in.at("trigger") || in.at("constraint", "trigger")) {
      return TriggerParser.create(in, orReplace);
    }
    if (in.at("function") || in.at("procedure")) {
      return RoutineParser.create(in, orReplace);
    }
    if (!orReplace && in.accept("extension")) {
      return ExtensionParser.create(in);
    }
    if (in.accept("language") || in.accept("procedural", "language")) {
      return ExtensionParser.language(in, orReplace);
    }
    boolean scoped = !in.acceptAny("global", "local").isEmpty();
    boolean temporary =
        !(scoped ? in.expectAny("temp", "temporary") : in.acceptAny("temp", "temporary")).isEmpty();
    boolean unlogged = !temporary && in.accept("unlogged");
    if (unlogged) {
      if (!in.at("table") && !in.at("sequence")) {
        throw Tokens.syntaxError("only tables and sequences can be unlogged", in.position());
      }
      if (in.peek(1).is("pg_temp") && in.peek(2).is(".")) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "only temporary relations may be created in temporary schemas");
      }
    }
    boolean unique = in.at("unique", "index") && in.accept("unique");
    if (orReplace && !in.at("view")) {
      throw otherObject(in, "CREATE");
    }
    return switch (kind(in, "CREATE")) {
      case TABLE -> TableParser.createTable(in, temporary, unlogged);
      case VIEW -> view(in, orReplace, temporary);
      case INDEX -> index(in, unique);
      case SEQUENCE -> {
        boolean ifNotExists = ifNotExists(in);
        QualifiedName name = in.qualifiedName();
        SequenceOptions options = sequenceOptions(in);
        if (options.name() != null) {
          throw Tokens.syntaxError("invalid sequence option SEQUENCE NAME", in.position());
        }
        CreateSequence create =
            new CreateSequence(
                name,
                temporary,
                unlogged,
                ifNotExists,
                options,
                in.accept("owned", "by") ? owningColumn(in) : null);
        in.refuse(
            "a sequence's option after OWNED BY",
            "as",
            "no",
            "cycle",
            "increment",
            "start",
            "minvalue",
            "maxvalue",
            "cache");
        yield create;
      }
      case SCHEMA -> schema(in);
      case MATERIALIZED_VIEW -> {
        if (temporary
            || !(TableParser.createTable(in, false, false)
                instanceof SchemaChange.CreateTableAs table)) {
          throw in.unexpected();
        }
        yield new SchemaChange.CreateMaterializedView(table);
      }
      case TYPE -> UserTypeParser.createType(in);
      case DOMAIN -> UserTypeParser.createDomain(in);
      case COLUMN -> throw in.unexpected();
    };
  }

  static SchemaChange refresh(Tokens in) {
    in.expect("materialized", "view");
    boolean concurrently = in.accept("concurrently");
    return new SchemaChange.Refresh(
        in.qualifiedName(),
        concurrently,
        in.accept("with", "data") || !in.accept("with", "no", "data"));
  }

  static ObjectKind kind(Tokens in, String verb) {
    if (in.accept("materialized", "view")) {
      return ObjectKind.MATERIALIZED_VIEW;
    }
    String word = in.acceptAny("table", "view", "index", "sequence", "schema", "type", "domain");
    if (word.isEmpty()) {
      throw otherObject(in, verb);
    }
    return ObjectKind.valueOf(word.toUpperCase(Locale.ROOT));
  }

  private static SqlException otherObject(Tokens in, String verb) {
    String word = in.peek().symbol();
    if (!OTHER_OBJECTS.contains(word)) {
      return in.unexpected();
    }
    String kind =
        in.peek(1).is("view") || in.peek(1).is("table") || in.peek(1).is("privileges")
            ? word + " " + in.peek(1).text()
            : word;
    return in.unsupported(verb + " " + kind.toUpperCase(Locale.ROOT));
  }

  static boolean ifNotExists(Tokens in) {
    return in.accept("if", "not", "exists");
  }

  static boolean ifExists(Tokens in) {
    return in.accept("if", "exists");
  }

  static boolean cascade(Tokens in) {
    return in.acceptAny("cascade", "restrict").equals("cascade");
  }

  private static CreateSchema schema(Tokens in) {
    boolean ifNotExists = ifNotExists(in);
    String name = in.at("authorization") ? null : in.name();
    String owner = in.accept("authorization") ? in.role() : null;
    in.refuse("CREATE SCHEMA with elements", "create", "grant");
    return new CreateSchema(name, ifNotExists, owner);
  }

  private static CreateView view(Tokens in, boolean orReplace, boolean temporary) {
    QualifiedName name = in.qualifiedName();
    List<String> columns = in.columnNames();
    var options = TableParser.storageOptions(in);
    in.expect("as");
    Sourced<Query> query = in.sourced(QueryParser::query);
    in.refuse("WITH CHECK OPTION", "with");
    return new CreateView(name, orReplace, temporary, columns, options, query);
  }

  private static CreateIndex index(Tokens in, boolean unique) {
    boolean concurrently = in.accept("concurrently");
    boolean ifNotExists = ifNotExists(in);
    String name = in.at("on") && !ifNotExists ? null : in.name();
    in.expect("on");
    QualifiedName table = FromParser.relation(in);
    return new CreateIndex(name, table, unique, concurrently, ifNotExists, indexShape(in));
  }

  static IndexShape indexShape(Tokens in) {
    String method = in.accept("using") ? in.name() : IndexShape.BTREE;
    List<IndexShape.Key> keys = in.parenthesizedList(SchemaParser::indexKey);
    IndexShape laidOut =
        TableParser.indexOptions(
            in, new IndexShape(method, keys, List.of(), List.of(), null, false), true);
    return laidOut.where(QueryParser.clause(in, "where"));
  }

  private static IndexShape.Key indexKey(Tokens in) {
    Expression value = OperandParser.operand(in);
    String collation = TableParser.collation(in);
    String operatorClass = in.peek().isName() && !in.at("nulls") ? in.qualifiedName().name() : null;
    in.refuse("an option of an operator class", "(");
    boolean descending = in.acceptAny("asc", "desc").equals("desc");
    boolean nullsFirst =
        in.accept("nulls") ? in.expectAny("first", "last").equals("first") : descending;
    return new IndexShape.Key(value, collation, operatorClass, descending, nullsFirst);
  }

  static @Nullable ColumnOf owningColumn(Tokens in) {
    return in.accept("none") ? null : columnOf(in);
  }

  static SequenceOptions sequenceOptions(Tokens in) {
    ChangeSequence options = sequenceChange(in);
    if (options.restart() != null) {
      throw in.unsupported("RESTART for a new sequence");
    }
    return options.options();
  }

  /** In ALTER COLUMN each option but RESTART comes after a SET. */
  static ChangeSequence sequenceChange(Tokens in) {
    QualifiedName name = null;
    TypeName type = null;
    Restart restart = null;
    Set<String> stated = new HashSet<>();
    Set<String> unlimited = new HashSet<>();
    Map<String, Long> numbers = new HashMap<>();
    while (!in.atStatementEnd()
        && !in.at(")")
        && !in.at(",")
        && !in.at("owned")
        && !in.at("set", "generated")) {
      in.accept("set");
      in.refuse("a sequence that cycles", "cycle");
      String word =
          in.expectAny(
              "as",
              "no",
              "sequence",
              "restart",
              "start",
              "increment",
              "minvalue",
              "maxvalue",
              "cache");
      String option = word.equals("no") ? in.peek().symbol() : word;
      if (!stated.add(option)) {
        throw Tokens.syntaxError("conflicting or redundant options", in.position());
      }
      switch (word) {
        case "as" -> type = TypeParser.type(in);
        case "no" -> unlimited.add(in.expectAny("minvalue", "maxvalue", "cycle"));
        case "restart" ->
            restart =
                new Restart(
                    in.accept("with") || in.at(Token.Kind.NUMBER) || in.at("-")
                        ? in.signedInteger()
                        : null);
        case "sequence" -> {
          in.expect("name");
          name = in.qualifiedName();
        }
        default -> {
          in.acceptAny("with", "by");
          numbers.put(word, in.signedInteger());
        }
      }
    }
    if (numbers.getOrDefault("cache", 1L) < 1) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "CACHE (" + numbers.get("cache") + ") must be greater than zero");
    }
    return new ChangeSequence(
        new SequenceOptions(
            name,
            type,
            numbers.get("start"),
            numbers.get("increment"),
            numbers.get("minvalue"),
            numbers.get("maxvalue"),
            numbers.get("cache")),
        Set.copyOf(unlimited),
        restart);
  }

  static SchemaChange drop(Tokens in) {
    if (in.accept("trigger")) {
      return TriggerParser.drop(in);
    }
    if (RoutineParser.atKind(in)) {
      return RoutineParser.drop(in);
    }
    if (in.accept("extension")) {
      return ExtensionParser.drop(in);
    }
    ObjectKind kind = kind(in, "DROP");
    boolean concurrently = kind == ObjectKind.INDEX && in.accept("concurrently");
    boolean ifExists = ifExists(in);
    Drop drop =
        new Drop(kind, in.list(each -> name(kind, each)), ifExists, cascade(in), concurrently);
    if (concurrently && (drop.names().size() > 1 || drop.cascade())) {
      throw in.unsupported("DROP INDEX CONCURRENTLY with several indexes or CASCADE");
    }
    return drop;
  }

  private static QualifiedName name(ObjectKind kind, Tokens in) {
    return kind == ObjectKind.SCHEMA ? in.bareName() : in.qualifiedName();
  }

  static SchemaChange reindex(Tokens in) {
    in.refuse("this form of REINDEX", "(", "schema", "database", "system");
    ObjectKind kind =
        in.expectAny("index", "table").equals("index") ? ObjectKind.INDEX : ObjectKind.TABLE;
    boolean concurrently = in.accept("concurrently");
    return new SchemaChange.Reindex(kind, in.qualifiedName(), concurrently);
  }

  static Truncate truncate(Tokens in) {
    in.accept("table");
    List<QualifiedName> tables = in.list(FromParser::relation);
    boolean restart = !in.accept("continue", "identity") && in.accept("restart", "identity");
    return new Truncate(tables, restart, cascade(in));
  }

  static SchemaChange comment(Tokens in) {
    in.expect("on");
    if (in.accept("trigger")) {
      return TriggerParser.comment(in);
    }
    if (RoutineParser.atKind(in)) {
      return RoutineParser.comment(in);
    }
    if (in.accept("extension")) {
      return new SchemaChange.CommentOnExtension(in.name(), commentText(in));
    }
    if (!in.accept("column")) {
      ObjectKind kind = kind(in, "COMMENT ON");
      return new Comment(kind, name(kind, in), null, commentText(in));
    }
    ColumnOf column = columnOf(in);
    return new Comment(ObjectKind.COLUMN, column.table(), column.column(), commentText(in));
  }

  static ColumnOf columnOf(Tokens in) {
    int position = in.position();
    List<String> parts = new ArrayList<>(List.of(in.name()));
    while (in.accept(".")) {
      parts.add(in.label());
    }
    if (parts.size() == 1) {
      throw Tokens.syntaxError("column name must be qualified", position);
    }
    String column = parts.removeLast();
    return new ColumnOf(in.qualified(parts, position), column);
  }

  static @Nullable String commentText(Tokens in) {
    in.expect("is");
    return in.accept("null") ? null : in.string();
  }
}
