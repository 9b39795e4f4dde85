package turntable.sql.parse;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * The relations that a stored default or check names. Each is a string under a cast to {@code
 * regclass}, with its schema.
 */
public final class RelationLiterals {
  /** Most texts need no lexer. */
  private static final Pattern CAST = Pattern.compile("(?i)reg(class|type|namespace|proc)");

  private RelationLiterals() {}

  public static List<String> in(String text) {
    return tokens(text).stream().map(Token::text).toList();
  }

  public static String replace(String text, String from, String to) {
    return replace(text, Map.of(from, to));
  }

  /** {@code moved} has the new name for each old one. */
  public static String replace(String text, Map<String, String> moved) {
    return map(
        text,
        (type, name) ->
            type.equals(SqlType.of(TypeKind.REGCLASS)) ? moved.getOrDefault(name, name) : name);
  }

  /** The relations that it names by id. */
  public static List<Long> ids(String text) {
    return in(text).stream().filter(id -> id.matches("[0-9]{1,10}")).map(Long::valueOf).toList();
  }

  /** The positions of the strings that stand right before a cast to regclass or its kin. */
  public static Set<Integer> positions(String text) {
    return names(text).keySet().stream().map(Token::position).collect(Collectors.toSet());
  }

  /** Changes each of those strings. */
  public static String map(String text, BiFunction<SqlType, String, String> change) {
    Map<Integer, String> edits = new HashMap<>();
    names(text)
        .forEach((token, type) ->
            edits.put(token.position(), Identifiers.literal(change.apply(type, token.text()))));
    return edits.isEmpty() ? text : TokenEdits.replace(text, edits);
  }

  private static List<Token> tokens(String text) {
    Map<Token, SqlType> names = names(text);
    return names.keySet().stream()
        .filter(name -> SqlType.of(TypeKind.REGCLASS).equals(names.get(name)))
        .toList();
  }

  private static Map<Token, SqlType> names(String text) {
    Map<Token, SqlType> found = new LinkedHashMap<>();
    if (!CAST.matcher(text).find()) {
      return found;
    }
    for (Tokens in = new Tokens(text); !in.at(Token.Kind.END); ) {
      Token token = in.next();
      if (token.kind() == Token.Kind.STRING && in.accept("::")) {
        in.accept("pg_catalog", ".");
        String type = in.acceptAny("regclass", "regtype", "regnamespace", "regproc");
        if (!type.isEmpty()) {
          SqlType named = Types.named(type, List.of());
          found.put(token, in.at("[") ? named.asArray() : named);
        }
      }
    }
    return found;
  }
}
