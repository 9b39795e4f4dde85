package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.QueryEdits;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;

/** What the names and stars in a view's own text stand for, by their positions. */
public final class ViewNames {
  /** With no range it has only a bare name; with no name it is all of the range's columns. */
  private record StarColumn(@Nullable Range range, @Nullable String name) {}

  private final Set<Integer> tables = new HashSet<>();
  private final Map<Integer, Range> qualifiers = new HashMap<>();
  private final Set<String> namedWithSchema = new HashSet<>();
  private final Map<Expression, List<StarColumn>> stars = new HashMap<>();
  private final Map<Integer, String> fields = new HashMap<>();

  private final Map<Integer, List<String>> starsOfValues = new HashMap<>();

  private ViewNames() {}

  /** Of a view that no longer works, only what comes before the fault is known. */
  public static ViewNames of(Relation view, Namespace namespace) {
    ViewNames found = new ViewNames();
    try {
      Binding.run(
          namespace.forObjectIn(view.schema()),
          List.of(),
          scope -> {
            scope.binding().slots().report(found);
            return scope.binding().read(FromBinder.viewQuery(view, scope.binding()));
          });
    } catch (SqlException error) {
      Effort.rethrowIfStopped(error);
    }
    return found;
  }

  void table(int position) {
    tables.add(position);
  }

  void qualifier(List<String> written, int position, Range range) {
    if (range.schema() != null) {
      qualifiers.put(position, range);
    }
    if (written.size() > 1) {
      namedWithSchema.add(written.getLast());
    }
  }

  /** {@code ranges} are those that the star's columns may come from. */
  void star(Expression star, List<Field> columns, List<Range> ranges) {
    List<StarColumn> found = new ArrayList<>();
    for (Field column : columns) {
      Range range =
          ranges.stream()
              .filter(each -> each.name() != null && each.fields().contains(column))
              .findFirst()
              .orElse(null);
      if (range == null
          || range.fields().stream().map(Field::name).distinct().count() == range.fields().size()) {
        found.add(new StarColumn(range, column.name()));
      } else if (found.stream().noneMatch(each -> range.equals(each.range()))) {
        found.add(new StarColumn(range, null));
      }
    }
    stars.put(star, found);
  }

  /** A star over a relation's row, with its fields as the text knows them and as they are now. */
  void star(int dot, List<Field> seen, List<Field> present) {
    starsOfValues.put(
        dot,
        IntStream.range(0, seen.size())
            .mapToObj(i ->
                Identifiers.quote(present.get(i).name())
                    + " AS "
                    + Identifiers.quote(seen.get(i).name()))
            .toList());
  }

  void field(int dot, String presentName) {
    fields.put(dot, presentName);
  }

  /** Whether the name there is known to be a relation's, though a WITH query may have it too. */
  public boolean isTable(int position) {
    return tables.contains(position);
  }

  public boolean isNamedWithSchema(String table) {
    return namedWithSchema.contains(table);
  }

  /**
   * Writes out each star, and has the text call its tables by their aliases.
   *
   * @param aliases for a table that had none, by the schema and name that it had
   */
  public void spellOut(QueryEdits edits, BinaryOperator<String> aliases) {
    qualifiers.forEach((position, range) -> edits.qualifier(position, nameOf(range, aliases)));
    fields.forEach((dot, name) -> edits.field(dot, Identifiers.quote(name)));
    starsOfValues.forEach(edits::starOfValue);
    stars.forEach((star, columns) -> {
      String list =
          columns.stream()
              .map(column ->
                  (column.range() == null ? "" : nameOf(column.range(), aliases) + ".")
                      + (column.name() == null ? "*" : Identifiers.quote(column.name())))
              .collect(Collectors.joining(", "));
      if (star instanceof Expression.FieldOf access) {
        edits.starOfRow(access.row().position(), access.position(), list);
      } else {
        edits.star(star.position(), list);
      }
    });
  }

  private static String nameOf(Range range, BinaryOperator<String> aliases) {
    String name = requireNonNull(range.name());
    return Identifiers.quote(range.schema() == null ? name : aliases.apply(range.schema(), name));
  }
}
