package turntable.sql.bind;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.pack.FixedZone;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.TokenEdits;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.syntax.Spelling;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The enums and domains in a stored text. There each is named with its schema, and each of an
 * enum's labels stands under a cast, so that both can be found again without binding the text.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class TypeMentions {
  private TypeMentions() {}

  /** By position, the names with their schemas. */
  static Map<Integer, String> qualified(Object tree, Namespace namespace) {
    Map<Integer, String> edits = new HashMap<>();
    for (Object part : Spelling.parts(tree)) {
      if (part instanceof TypeName name
          && !JsonPaths.isType(name)
          && TypeNames.resolve(name, namespace).named() != null) {
        SqlType type = TypeNames.resolve(name, namespace);
        edits.put(name.name().position(), Types.sqlName(name.array() ? type.element() : type));
      }
    }
    return edits;
  }

  /** A statement that was put together from stored texts, as any session may be given it. */
  public static String closeStatement(String text) {
    return close(text, Parser.parseStatement(text), _ -> true);
  }

  /** A stored query, with the schemas of those built-in types whose names a session hides. */
  public static String closeFor(String query, Namespace session) {
    return close(
        query,
        Parser.parseStatement(query),
        name -> !Binder.namesBuiltIn(Identifiers.quote(name), session));
  }

  /** A stored expression, as it may stand in a session's statement. */
  public static String closeExpression(String text) {
    return close(text, Parser.parseWrittenExpression(text), _ -> true);
  }

  private static String close(String text, Object tree, Predicate<String> which) {
    Map<Integer, String> edits = new HashMap<>();
    for (Object part : Spelling.parts(tree)) {
      if (part instanceof TypeName type
          && type.name().schema() == null
          && which.test(type.name().name())) {
        edits.put(type.name().position(), Identifiers.quote("pg_catalog", type.name().name()));
      }
    }
    return TokenEdits.replace(text, edits);
  }

  /** The names that are not those of built-in types. */
  public static List<QualifiedName> in(Object tree) {
    return Spelling.parts(tree).stream()
        .flatMap(part -> Stream.ofNullable(part instanceof TypeName name ? name : inString(part)))
        .map(TypeName::name)
        .filter(name -> name.schema() != null && !name.schema().equals("pg_catalog"))
        .toList();
  }

  /** The type that a string under a cast to regtype names. */
  private static @Nullable TypeName inString(Object part) {
    try {
      return part instanceof Expression.Cast cast
              && cast.type().name().name().equals("regtype")
              && cast.operand() instanceof Expression.Literal literal
              && literal.kind() == Expression.LiteralKind.STRING
          ? Parser.parseTypeName(literal.text())
          : null;
    } catch (SqlException _) {
      // It has an id.
      return null;
    }
  }

  /**
   * The text that means the same once a type has changed.
   *
   * @param before the declared types by schema and name, as they were
   */
  public static String follow(
      String text, Object tree, Map<List<String>, SqlType> before, NamedType.Declared newer) {
    Function<TypeName, Optional<SqlType>> find =
        name ->
            Optional.ofNullable(name.name().schema())
                .map(schema -> before.get(List.of(schema, name.name().name())));
    Map<Integer, String> edits = new HashMap<>();
    for (Object part : Spelling.parts(tree)) {
      if (part instanceof TypeName name) {
        find.apply(name)
            .filter(type -> Types.oid(type) == newer.oid())
            .ifPresent(_ ->
                edits.put(name.name().position(), Identifiers.quote(newer.schema(), newer.name())));
      } else if (inString(part) instanceof TypeName name) {
        String renamed =
            Identifiers.quote(newer.schema(), newer.name()) + (name.array() ? "[]" : "");
        find.apply(name)
            .filter(type -> Types.oid(type) == newer.oid())
            .ifPresent(_ ->
                edits.put(
                    ((Expression.Cast) part).operand().position(), Identifiers.literal(renamed)));
      } else if (part instanceof Expression.Cast cast
          && cast.operand() instanceof Expression.Literal literal
          && literal.kind() == Expression.LiteralKind.STRING) {
        find.apply(cast.type())
            .filter(type -> type.kind() == TypeKind.ENUM)
            .map(type -> cast.type().array() ? type.asArray() : type)
            .ifPresent(type ->
                edits.put(
                    literal.position(),
                    Identifiers.literal(
                        Types.codec(type.with(newer))
                            .toText(
                                Types.codec(type).fromText(literal.text(), FixedZone.UTC),
                                FixedZone.UTC))));
      }
    }
    return TokenEdits.replace(text, edits);
  }
}
