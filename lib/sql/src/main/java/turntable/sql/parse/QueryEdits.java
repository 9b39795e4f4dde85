package turntable.sql.parse;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Token.Kind;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;

/** Replaces names in the text of a query, found by their positions, and keeps the rest. */
public final class QueryEdits {
  /** What stands for the tokens from some first one up to {@code last}. */
  private record Edit(int last, Supplier<String> text) {
    Edit(int last, String text) {
      this(last, () -> text);
    }
  }

  private final String query;
  private final List<Token> tokens = new ArrayList<>();
  private final Map<Integer, Integer> byPosition = new HashMap<>();
  private final Set<Integer> items = new HashSet<>();
  private final TreeMap<Integer, Edit> edits = new TreeMap<>();

  public QueryEdits(String query) {
    this.query = query;
    Tokens in = new Tokens(query);
    while (!in.at(Kind.END)) {
      byPosition.put(in.position(), tokens.size());
      tokens.add(in.next());
    }
    tokens.add(in.peek());
    for (Object part : Spelling.parts(Parser.parseStatement(query))) {
      if (part instanceof Query.Item item) {
        items.add(item.value().position());
      }
    }
  }

  private int at(int position) {
    return requireNonNull(byPosition.get(position));
  }

  private int endOfName(int first) {
    int last = first;
    while (tokens.get(last + 1).is(".")) {
      last += 2;
    }
    return last;
  }

  /** A table of FROM. Unless {@code alias} is null, it takes the place of any that is written. */
  public void table(int position, String name, @Nullable String alias) {
    int first = at(position);
    int last = endOfName(first);
    if (alias == null) {
      edits.put(first, new Edit(last, name));
      return;
    }
    // It is ONLY (name), ONLY name, or name *. ONLY is refused wherever it would matter.
    if (tokens.get(first - 1).is("(") && tokens.get(first - 2).is("only")) {
      first -= 2;
      last++;
    } else if (tokens.get(first - 1).is("only")) {
      first--;
    } else if (tokens.get(last + 1).is("*")) {
      last++;
    }
    if (tokens.get(last + 1).is("as") || tokens.get(last + 1).isName()) {
      last += tokens.get(last + 1).is("as") ? 2 : 1;
      if (tokens.get(last + 1).is("(")) {
        while (!tokens.get(last).is(")")) {
          last++;
        }
      }
    }
    edits.put(first, new Edit(last, name + " " + alias));
  }

  /** All of a dotted name but its last part, or the whole of any other. */
  public void qualifier(int position, String text) {
    int first = at(position);
    edits.put(first, new Edit(Math.max(first, endOfName(first) - 2), text));
  }

  /** {@code *}, {@code name.*} or the word TABLE. */
  public void star(int position, String columns) {
    int first = at(position);
    if (tokens.get(first).is("table")) {
      edits.put(first, new Edit(first, "SELECT " + columns + " FROM "));
    } else {
      expand(position, first, endOfName(first), () -> columns);
    }
  }

  /** {@code (name).*}, by the positions of its name and its last dot. */
  public void starOfRow(int position, int dot, String columns) {
    int first = at(position);
    expand(dot, first - (at(dot) - endOfName(first) - 1), at(dot) + 1, () -> columns);
  }

  /** In a select list, parentheses around a star and a name for it mean nothing, and must go. */
  private void expand(int star, int first, int last, Supplier<String> list) {
    if (items.contains(star) && tokens.get(first - 1).is("(") && tokens.get(last + 1).is(")")) {
      expand(star, first - 1, last + 1, list);
    } else {
      Token next = tokens.get(last + 1);
      edits.put(
          first,
          new Edit(
              last + (next.is("as") ? 2 : next.isName() ? 1 : 0), () -> " " + list.get() + " "));
    }
  }

  /** {@code (value).*} becomes the value with each of these after its dot. */
  public void starOfValue(int dot, List<String> fields) {
    int close = at(dot) - 1;
    int open = close;
    for (int depth = 0; (depth += nesting(open)) < 0; ) {
      open--;
    }
    if (open < close) {
      int first = open;
      expand(
          dot,
          first,
          close + 2,
          () ->
              fields.stream()
                  .map(field -> "(" + text(first + 1, close) + ")." + field)
                  .collect(Collectors.joining(", ")));
    }
  }

  private int nesting(int token) {
    return tokens.get(token).is("(") ? 1 : tokens.get(token).is(")") ? -1 : 0;
  }

  /** The name after a dot. */
  public void field(int dot, String name) {
    edits.put(at(dot) + 1, new Edit(at(dot) + 1, name));
  }

  public String text() {
    return query.substring(0, tokens.getFirst().start()) + text(0, tokens.size() - 1);
  }

  /** From one token up to the start of another. */
  private String text(int from, int to) {
    StringBuilder edited = new StringBuilder();
    int copied = tokens.get(from).start();
    for (Map.Entry<Integer, Edit> each : edits.subMap(from, to).entrySet()) {
      int start = tokens.get(each.getKey()).start();
      // Any other lies within the last.
      if (start >= copied) {
        TokenEdits.join(
            TokenEdits.join(edited, query.substring(copied, start)), each.getValue().text().get());
        copied = tokens.get(each.getValue().last()).end();
      }
    }
    return TokenEdits.join(edited, query.substring(copied, tokens.get(to).start())).toString();
  }
}
