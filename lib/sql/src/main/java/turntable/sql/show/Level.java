package turntable.sql.show;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.Gaps;
import turntable.sql.parse.Identifiers;
import turntable.sql.show.Shown.Form;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** What one level of a query can name, and what each name is shown as. */
final class Level {
  /** Some parts are shown twice to learn their types, so nesting could take very long. */
  private static final int MAX_STEPS = 200_000;

  /**
   * @param written null for a join
   * @param bare whether its columns can be named without it
   * @param schema that of a table, if the text states it
   */
  record Range(
      @Nullable String written,
      String name,
      List<Slot> columns,
      boolean bare,
      @Nullable String schema,
      Gaps gaps) {
    Range(@Nullable String written, String name, List<Slot> columns, boolean bare) {
      this(written, name, columns, bare, null, Gaps.NONE);
    }
  }

  private final @Nullable Level parent;
  private final Style style;
  private final Function<QualifiedName, Definitions.Source> sources;
  private final int[] steps;

  final List<Range> ranges = new ArrayList<>();
  final Set<String> rangeNames = new HashSet<>();
  final Map<String, List<Slot>> commonTables = new HashMap<>();

  Level(Style style, Function<QualifiedName, Definitions.Source> sources) {
    this(null, style, sources, new int[1]);
  }

  private Level(
      @Nullable Level parent,
      Style style,
      Function<QualifiedName, Definitions.Source> sources,
      int[] steps) {
    this.parent = parent;
    this.style = style;
    this.sources = sources;
    this.steps = steps;
  }

  Level nested() {
    Level nested = new Level(this, style, sources, steps);
    nested.rangeNames.addAll(rangeNames);
    nested.commonTables.putAll(commonTables);
    return nested;
  }

  /** A level like this one that sees only these of its ranges. */
  Level seeing(List<Range> visible) {
    Level other = new Level(parent, style, sources, steps);
    other.rangeNames.addAll(rangeNames);
    other.commonTables.putAll(commonTables);
    other.ranges.addAll(visible);
    return other;
  }

  Style style() {
    return style;
  }

  Definitions.Source source(QualifiedName name) {
    return sources.apply(name);
  }

  void step() {
    if (++steps[0] > MAX_STEPS) {
      throw Shown.unhandled();
    }
  }

  static List<Slot> bareColumns(List<Range> ranges) {
    return ranges.stream().filter(Range::bare).flatMap(range -> range.columns().stream()).toList();
  }

  static Optional<Slot> find(List<Slot> columns, String written) {
    return columns.stream().filter(slot -> written.equals(slot.written())).findFirst();
  }

  Shown column(List<String> parts) {
    if (parts.size() > 1) {
      return find(range(parts.subList(0, parts.size() - 1)).columns(), parts.getLast())
          .orElseThrow(Shown::unhandled)
          .shown();
    }
    for (Level level = this; level != null; level = level.parent) {
      Optional<Slot> found = find(bareColumns(level.ranges), parts.getFirst());
      if (found.isPresent()) {
        return found.get().shown();
      }
    }
    return wholeRow(parts);
  }

  Shown wholeRow(List<String> written) {
    return new Shown(
        Identifiers.quote(range(written).name()) + ".*", SqlType.of(TypeKind.RECORD), Form.COLUMN);
  }

  Range range(List<String> written) {
    String schema = written.size() > 1 ? written.getFirst() : null;
    Optional<Range> found =
        ranges.stream()
            .filter(range -> written.getLast().equals(range.written()))
            .filter(
                range -> schema == null || range.schema() == null || schema.equals(range.schema()))
            .min(Comparator.comparing(range -> range.schema() == null));
    if (found.isPresent()) {
      return found.get();
    }
    if (parent == null) {
      throw Shown.unhandled();
    }
    return parent.range(written);
  }
}
