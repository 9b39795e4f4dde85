package turntable.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.parse.Token.Kind;
import turntable.sql.schema.Relation;

/**
 * A statement with the names of its tables cut out, so that the same statement on other tables can
 * be recognised without parsing it. A name is cut only if it follows a word that introduces a
 * table, does so once, and otherwise appears only as a column's qualifier. Whether it stands for
 * the table there is for the binder to confirm.
 *
 * @param text not SQL: a NUL and a number stand where each name was
 */
public record Stencil(String text, List<Relation> tables) {
  /** Gives the stored table of a name, or null. {@code schema} is null for a bare name. */
  public interface Tables {
    @Nullable Relation find(@Nullable String schema, String name);
  }

  private static final int USUAL_TOKENS = 64;

  /** Names are compared with each other. A statement with more is bound for each set of tables. */
  private static final int MAX_TABLES = 32;

  private static final Set<String> BEFORE_TABLE = Keywords.words("from join update into using");

  /** Each is also a qualifier that no statement declares. */
  private static final Set<String> IMPLICIT_QUALIFIERS =
      Keywords.words("excluded pg_catalog information_schema turntable");

  /** The tokens from {@code first} to {@code last} name a table, or with none qualify a column. */
  private record Mention(int first, int last, String name, @Nullable Relation table) {}

  /** Null if no name can be cut. */
  public static @Nullable Stencil of(String source, Tables tables) {
    List<Token> tokens = new ArrayList<>(USUAL_TOKENS);
    try {
      Lexer lexer = new Lexer(source);
      for (Token token = lexer.next(); token.kind() != Kind.END; token = lexer.next()) {
        // A constraint's name belongs to one table.
        if (token.is("constraint")) {
          return null;
        }
        tokens.add(token);
      }
    } catch (SqlException _) {
      return null;
    }
    return cut(source, tokens, mentions(tokens, tables));
  }

  /** In order, and only those of the names that can be cut. */
  private static List<Mention> mentions(List<Token> tokens, Tables tables) {
    List<Mention> mentions = new ArrayList<>();
    List<String> introduced = new ArrayList<>(2);
    List<String> usedOtherwise = new ArrayList<>(tokens.size());
    for (int i = 1; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      if (!token.isLabel()) {
        continue;
      }
      Token before = tokens.get(i - 1);
      int last = isDot(tokens, i + 1) && i + 2 < tokens.size() ? i + 2 : i;
      Relation table =
          BEFORE_TABLE.contains(before.symbol())
                  && isPlainName(token)
                  && isPlainName(tokens.get(last))
                  && !isDot(tokens, last + 1)
              ? tables.find(last == i ? null : token.text(), tokens.get(last).text())
              : null;
      if (table != null) {
        mentions.add(new Mention(i, last, table.name(), table));
        (introduced.contains(table.name()) ? usedOtherwise : introduced).add(table.name());
        if (introduced.size() > MAX_TABLES) {
          return List.of();
        }
        i = last;
      } else if (last > i && !before.is(".") && !isDot(tokens, last + 1) && isPlainName(token)) {
        mentions.add(new Mention(i, i, token.text(), null));
      } else {
        usedOtherwise.add(token.text());
      }
    }
    introduced.removeIf(name -> usedOtherwise.contains(name) || IMPLICIT_QUALIFIERS.contains(name));
    mentions.removeIf(mention -> !introduced.contains(mention.name()));
    return mentions;
  }

  private static @Nullable Stencil cut(String source, List<Token> tokens, List<Mention> mentions) {
    List<Relation> tables = new ArrayList<>(2);
    List<String> names = new ArrayList<>(2);
    for (Mention mention : mentions) {
      if (mention.table() != null) {
        tables.add(mention.table());
        names.add(mention.name());
      }
    }
    StringBuilder text = new StringBuilder(source.length());
    int copied = 0;
    for (Mention mention : mentions) {
      text.append(source, copied, tokens.get(mention.first()).start())
          .append('\0')
          .append(names.indexOf(mention.name()))
          .append(mention.table() != null ? 't' : 'q');
      copied = tokens.get(mention.last()).end();
    }
    return tables.isEmpty()
        ? null
        : new Stencil(text.append(source, copied, source.length()).toString(), tables);
  }

  private static boolean isDot(List<Token> tokens, int index) {
    return index < tokens.size() && tokens.get(index).is(".");
  }

  private static boolean isPlainName(Token token) {
    return token.kind() == Kind.QUOTED_NAME
        || (token.kind() == Kind.WORD && !Keywords.needsQuotes(token.text()));
  }
}
