package turntable.sql.show;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Constants;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.RoutineForms;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.show.Shown.Form;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * How constants, casts and parentheses are written.
 *
 * @param session gives the zone in which times are shown
 * @param namespace decides which types need their schemas
 * @param names shows the string of a regclass or its kin
 */
public record Style(
    Mode mode,
    Environment session,
    Namespace namespace,
    BiFunction<SqlType, String, String> names) {
  public enum Mode {
    /** As PostgreSQL shows a definition, with its implicit casts written out. */
    FULL,
    /** The same, without the parentheses that PostgreSQL's pretty form leaves out. */
    PRETTY,
    /** Node for node. It needs no types, so every tree has this form. */
    EXACT,
    /** The exact form, for a statement that any session may be given. */
    PORTABLE
  }

  /** Shows objects in constants by their ids, and times in UTC. */
  public Style(Mode mode, Namespace namespace) {
    this(mode, FixedZone.UTC, namespace, (_, id) -> id);
  }

  boolean pretty() {
    return mode == Mode.PRETTY;
  }

  /** Whether types are worked out. If not, those that a {@link Shown} has mean nothing. */
  boolean infers() {
    return mode == Mode.FULL || mode == Mode.PRETTY;
  }

  Style exact() {
    return infers() ? new Style(Mode.EXACT, session, namespace, names) : this;
  }

  /** {@code type} is the constant's own, or that with a modifier or as a domain. */
  Shown constant(Expression.Constant constant, SqlType type) {
    return cast(
        new Shown(Constants.textOf(constant, type.unmodified()), SqlType.UNKNOWN, Form.CONSTANT),
        type);
  }

  SqlType typeOf(Expression.Constant constant) {
    return Constants.typeOf(constant, namespace);
  }

  Shown literal(Expression.Literal literal) {
    if (!infers()) {
      return Shown.closed(
          switch (literal.kind()) {
            case STRING -> Identifiers.literal(literal.text());
            case BOOLEAN, NUMBER -> literal.text();
            case NULL -> "NULL";
          });
    }
    return switch (literal.kind()) {
      case STRING -> new Shown(literal.text(), SqlType.UNKNOWN, Form.CONSTANT);
      case BOOLEAN -> constant(literal.text(), SqlType.BOOL);
      case NUMBER -> constant(literal.text(), Expression.Literal.numberType(literal.text()));
      case NULL -> new Shown("NULL", SqlType.UNKNOWN, Form.NULL);
    };
  }

  /** A constant goes without its type only where reading it back would give that type. */
  private Shown constant(String written, SqlType type) {
    TypeCodec codec = Types.codec(type.kind() == TypeKind.INTERVAL ? type : type.unmodified());
    String text =
        Casts.literalVolatility(written, type).compareTo(ScalarFunction.Volatility.ZONED) > 0
            ? (Types.category(type.element()) == 'N' ? names.apply(type, written) : written)
            : type.equals(SqlType.BOOL)
                ? codec.fromText(written, session).toString()
                : codec.toText(codec.fromText(written, session), session);
    boolean bare =
        type.equals(SqlType.BOOL)
            || (!text.startsWith("-")
                && (type.equals(SqlType.INT4)
                    || (type.equals(SqlType.NUMERIC) && text.contains("."))));
    return new Shown(
        bare ? text : Identifiers.literal(text) + "::" + typeName(type), type, Form.CONSTANT);
  }

  /** Converts an operand, which may keep its own modifier. */
  Shown convert(Shown value, SqlType type) {
    return !infers() || value.type().ownUnmodified().equals(type) ? value : cast(value, type);
  }

  Shown cast(Shown value, SqlType type) {
    if (value.isUntyped() && type.named() instanceof NamedType.Domain) {
      return cast(cast(value, Types.ofLiteral(type.plain())), type);
    }
    if (value.isUntyped()) {
      return value.form() == Form.NULL
          ? new Shown("NULL::" + typeName(type), type, Form.CONSTANT)
          : constant(value.text(), type);
    }
    if (infers() && value.type().equals(type)) {
      return value;
    }
    // Only a cast that calls a function closes its operand.
    boolean relabels =
        Types.category(type.element()) == 'S' || Types.category(value.type().element()) == 'S';
    return new Shown(
        (pretty() ? operand(value) : "(" + value.text() + ")") + "::" + typeName(type),
        type,
        relabels && !value.form().isClosed() ? Form.LOOSE : relabels ? Form.CLOSED : Form.CALL);
  }

  /** Gives an untyped constant this type, and leaves any other conversion unsaid. */
  Shown typed(Shown value, SqlType type) {
    return value.isUntyped() ? cast(value, Types.ofLiteral(type)) : value;
  }

  /** Converts the branches of a CASE or the like to their common type. */
  List<Shown> unify(List<Shown> values) {
    SqlType type = commonType(values).unmodified();
    return values.stream().map(value -> convert(value, type)).toList();
  }

  SqlType commonType(List<Shown> values) {
    return commonOf(types(values));
  }

  SqlType commonOf(List<SqlType> types) {
    return infers() ? Casts.commonType(types, "this") : SqlType.TEXT;
  }

  static List<SqlType> types(List<Shown> values) {
    return values.stream().map(Shown::type).toList();
  }

  SqlType resolve(TypeName name) {
    return Binder.resolveType(name, namespace);
  }

  /** The call, or the copy of its body. */
  Expression shownOf(Expression.Inlined inlined) {
    return mode == Mode.PORTABLE || namespace.find(inlined.call().name().id()) == null
        ? inlined.body()
        : inlined.call();
  }

  String routineName(Relation entry) {
    String name = Routine.nameIn(entry.name());
    if (mode == Mode.PORTABLE) {
      return RoutineForms.overload(entry.id(), entry.schema(), name);
    }
    return RoutineText.needsNoSchema(entry, namespace)
        ? Identifiers.quote(name)
        : Identifiers.quote(entry.schema(), name);
  }

  /** Whether the name of a call, as it is shown, could mean another routine too. */
  boolean isOverloaded(Relation entry) {
    return Stream.concat(Stream.of(entry.schema()), namespace.searchPath().stream())
        .flatMap(schema -> namespace.routines(schema, Routine.nameIn(entry.name())).stream())
        .anyMatch(other -> other.id() != entry.id());
  }

  String builtInName(QualifiedName function) {
    String name = function.name();
    if ("information_schema".equals(function.schema())) {
      return Identifiers.quote("information_schema", name);
    }
    // The other forms have their arguments' types, and are checked.
    boolean rivalled =
        mode == Mode.PORTABLE
            || (mode == Mode.EXACT
                && namespace.searchPath().stream()
                    .anyMatch(schema -> !namespace.routines(schema, name).isEmpty()));
    return rivalled ? Identifiers.quote("pg_catalog", name) : Identifiers.quote(name);
  }

  String typeName(SqlType type) {
    if (type.named() instanceof NamedType.Row row
        && (mode == Mode.PORTABLE || !Binder.isVisible(row, namespace))) {
      return Identifiers.quote(requireNonNull(namespace.find(row.entryId())).schema())
          + "."
          + Types.displayName(type);
    }
    if (type.named() instanceof NamedType.Declared declared) {
      return mode != Mode.PORTABLE && Binder.isVisible(declared, namespace)
          ? Types.displayName(type)
          : Types.sqlName(type);
    }
    String name = Types.exactName(type);
    boolean sure =
        mode == Mode.PORTABLE
            ? Parser.parseTypeName(name).name().schema() != null
            : Binder.namesBuiltIn(name, namespace);
    return type.named() != null || sure ? name : "pg_catalog." + name;
  }

  Shown compound(String text, SqlType type, Form form) {
    return new Shown(pretty() ? text : "(" + text + ")", type, form);
  }

  /**
   * In parentheses, unless it is closed or one of {@code bare}. The plain form has them already.
   */
  String operand(Shown shown, Form... bare) {
    if (shown.isUntyped()) {
      throw Shown.unhandled();
    }
    return !pretty() || shown.form().isClosed() || List.of(bare).contains(shown.form())
        ? shown.text()
        : "(" + shown.text() + ")";
  }
}
