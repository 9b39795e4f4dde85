package turntable.sql.show;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.Binder;
import turntable.sql.bind.Gaps;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.function.TableFunction;
import turntable.sql.parse.Identifiers;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.SqlType;

/**
 * One FROM clause. Tables and columns go by their present names, with aliases wherever those would
 * change what a join matches or clash with another name.
 */
final class FromPrinter {
  private record Printed(String text, List<Level.Range> ranges) {}

  private final Level level;
  private final int indent;
  private final List<FromItem> items;
  private final Set<String> commonNames;
  private final IdentityHashMap<FromItem, String> rangeNames = new IdentityHashMap<>();

  /** For each join, the shown names of the columns that it merges, by their written names. */
  private final IdentityHashMap<FromItem.Joined, Map<String, String>> merged =
      new IdentityHashMap<>();

  /**
   * If a merged column belongs to neither side, no other column of the clause may have its name.
   */
  private final Set<String> reserved = new HashSet<>();

  private boolean mergesIntoNeither;

  FromPrinter(Level level, int indent, Query query) {
    this.level = level;
    this.indent = indent;
    items = query.body() instanceof Query.Select select ? select.from() : List.of();
    commonNames = new HashSet<>(level.commonTables.keySet());
    if (query.with() != null) {
      query.with().tables().forEach(table -> commonNames.add(table.name()));
    }
    items.forEach(this::nameRanges);
  }

  /** Gives the level its ranges, too. */
  String print() {
    List<String> texts = items();
    if (mergesIntoNeither) {
      items.forEach(item -> reserveMergedNames(item, Map.of()));
      texts = items();
    }
    return items.isEmpty()
        ? ""
        : Layout.line(indent + 2) + " FROM " + Layout.lines(texts, indent + Layout.STEP / 2);
  }

  private List<String> items() {
    level.ranges.clear();
    List<String> texts = new ArrayList<>();
    for (FromItem item : items) {
      Printed printed = item(item, level.ranges, Map.of());
      level.ranges.addAll(printed.ranges());
      texts.add(printed.text());
    }
    return texts;
  }

  private void nameRanges(FromItem item) {
    if (item instanceof FromItem.Joined join) {
      nameRanges(join.left());
      nameRanges(join.right());
    }
    FromItem.Alias alias = alias(item);
    String name =
        alias != null
            ? alias.name()
            : item instanceof FromItem.Named table && !isCommon(table)
                ? level.source(table.name()).name()
                : ownName(item);
    if (name != null) {
      rangeNames.put(item, Slot.freeName(name, level.rangeNames::contains));
      level.rangeNames.add(rangeNames.get(item));
    }
  }

  private void reserveMergedNames(FromItem item, Map<String, String> above) {
    if (item instanceof FromItem.Joined join) {
      Map<String, String> below = new HashMap<>(join.alias() == null ? above : Map.of());
      Map<String, String> own = requireNonNull(merged.get(join));
      own.replaceAll((written, _) ->
          below.computeIfAbsent(written, name -> Slot.freeName(name, reserved::contains)));
      reserved.addAll(own.values());
      reserveMergedNames(join.left(), below);
      reserveMergedNames(join.right(), below);
    }
  }

  private static FromItem.@Nullable Alias alias(FromItem item) {
    return switch (item) {
      case FromItem.Named table -> table.alias();
      case FromItem.Derived derived -> derived.alias();
      case FromItem.FunctionRows functions -> functions.alias();
      case FromItem.Joined join -> join.alias();
    };
  }

  private static @Nullable String ownName(FromItem item) {
    return switch (item) {
      case FromItem.Named table -> table.name().name();
      case FromItem.FunctionRows functions -> Binder.label(functions.calls().getFirst());
      case FromItem.Derived _, FromItem.Joined _ -> null;
    };
  }

  private boolean isCommon(FromItem.Named table) {
    return table.name().schema() == null && commonNames.contains(table.name().name());
  }

  /** {@code forced} has the names that the joins above need their merged columns to go by. */
  private Printed item(FromItem item, List<Level.Range> before, Map<String, String> forced) {
    level.step();
    return switch (item) {
      case FromItem.Named table when isCommon(table) ->
          named(
              item,
              Identifiers.quote(table.name().name()),
              requireNonNull(level.commonTables.get(table.name().name())),
              table.name().name(),
              forced);
      case FromItem.Named table -> {
        Definitions.Source source = level.source(table.name());
        yield named(
            item,
            source.text(),
            source.columns().stream()
                .map(column ->
                    new Slot(
                        source.writtenNames().get(column.id()), column.name(), column.type(), ""))
                .toList(),
            source.name(),
            forced,
            Gaps.ofRelation(source.writtenNames().keySet(), source.columns()));
      }
      case FromItem.Derived derived -> {
        QueryPrinter.Printed query =
            new QueryPrinter(
                    level.seeing(derived.lateral() ? before : List.of()), indent + Layout.STEP)
                .print(derived.query(), QueryPrinter.Header.OWN);
        yield named(
            item,
            (derived.lateral() ? "LATERAL (" : "(") + query.text() + ")",
            query.columns(),
            null,
            forced);
      }
      case FromItem.FunctionRows functions -> functions(functions, before, forced);
      case FromItem.Joined join -> join(join, before, forced);
    };
  }

  private Printed named(
      FromItem item,
      String text,
      List<Slot> own,
      @Nullable String ownName,
      Map<String, String> forced) {
    return named(item, text, own, ownName, forced, Gaps.NONE);
  }

  /** Adds the alias and the list of columns that the item needs, and makes its range. */
  private Printed named(
      FromItem item,
      String text,
      List<Slot> own,
      @Nullable String ownName,
      Map<String, String> forced,
      Gaps gaps) {
    FromItem.Alias alias = alias(item);
    String name = requireNonNull(rangeNames.get(item));
    Iterator<String> aliases =
        (alias == null ? List.<String>of() : gaps.skip(alias.columns())).iterator();
    List<Slot> columns = new ArrayList<>();
    for (Slot slot : own) {
      columns.add(
          slot.written() != null && aliases.hasNext()
              ? Slot.of(aliases.next(), slot.type())
              : slot);
    }
    Set<String> taken = new HashSet<>(reserved);
    taken.addAll(forced.values());
    // The columns that the text knows choose their names first.
    for (int i :
        IntStream.range(0, columns.size())
            .boxed()
            .sorted(Comparator.comparing(at -> columns.get(at).written() == null))
            .toList()) {
      Slot slot = columns.get(i);
      String shown =
          slot.written() != null && forced.containsKey(slot.written())
              ? forced.get(slot.written())
              : Slot.freeName(slot.name(), taken::contains);
      taken.add(shown);
      columns.set(
          i,
          new Slot(
              slot.written(),
              shown,
              slot.type(),
              Identifiers.quote(name) + "." + Identifiers.quote(shown)));
    }
    List<String> names = columns.stream().map(Slot::name).toList();
    boolean lists =
        item instanceof FromItem.FunctionRows
            || (alias != null && !alias.columns().isEmpty() && !(item instanceof FromItem.Named))
            || !names.equals(own.stream().map(Slot::name).toList());
    return new Printed(
        text
            + (lists || alias != null || !name.equals(ownName) ? " " + Identifiers.quote(name) : "")
            + (lists ? Layout.names(names) : ""),
        List.of(
            new Level.Range(
                alias != null ? alias.name() : ownName(item),
                name,
                columns,
                true,
                item instanceof FromItem.Named table ? table.name().schema() : null,
                gaps)));
  }

  private Printed functions(
      FromItem.FunctionRows item, List<Level.Range> before, Map<String, String> forced) {
    if (!item.definitions().isEmpty()) {
      throw Shown.unhandled();
    }
    ExpressionPrinter expressions =
        new ExpressionPrinter(level.seeing(before), indent + Layout.STEP);
    List<Expression.FunctionCall> calls =
        item.calls().stream().flatMap(FromPrinter::separateCalls).toList();
    List<Slot> columns = new ArrayList<>();
    for (Expression.FunctionCall call : calls) {
      if (Functions.kind(call.name().name()) == Functions.Kind.TABLE) {
        TableFunction function =
            Functions.table(call.name().name(), Style.types(expressions.show(call.arguments())));
        IntStream.range(0, function.columnNames().size())
            .forEach(i ->
                columns.add(Slot.of(function.columnNames().get(i), function.columnTypes().get(i))));
      } else {
        columns.add(Slot.of(call.name().name(), expressions.show(call).type()));
      }
    }
    if (item.alias() != null
        && columns.size() == 1
        && columns.getFirst().name().equals(ownName(item))) {
      columns.set(0, Slot.of(item.alias().name(), columns.getFirst().type()));
    }
    if (item.ordinality()) {
      columns.add(Slot.of("ordinality", SqlType.INT8));
    }
    String text =
        calls.size() == 1
            ? expressions.show(calls.getFirst()).text()
            : calls.stream().allMatch(call -> call.name().name().equals("unnest"))
                ? "UNNEST("
                    + Layout.list(
                        calls, call -> expressions.show(call.arguments().getFirst()).text())
                    + ")"
                : "ROWS FROM(" + Layout.list(calls, call -> expressions.show(call).text()) + ")";
    boolean lateral =
        !before.isEmpty()
            && Spelling.parts(calls).stream().anyMatch(Expression.ColumnName.class::isInstance);
    return named(
        item,
        (lateral ? "LATERAL " : "") + text + (item.ordinality() ? " WITH ORDINALITY" : ""),
        columns,
        null,
        forced);
  }

  private static Stream<Expression.FunctionCall> separateCalls(Expression written) {
    if (!(written instanceof Expression.FunctionCall call)) {
      throw Shown.unhandled();
    }
    return call.name().name().equals("unnest")
        ? call.arguments().stream()
            .map(array -> Expression.FunctionCall.of("unnest", List.of(array), 0))
        : Stream.of(call);
  }

  private Printed join(FromItem.Joined join, List<Level.Range> before, Map<String, String> forced) {
    Map<String, String> own = mergedNames(join, before);
    Map<String, String> below = new HashMap<>(join.alias() == null ? forced : Map.of());
    below.putAll(own);
    Printed left = item(join.left(), before, below);
    Printed right = item(join.right(), concat(before, left.ranges()), below);
    List<Level.Range> sides = concat(left.ranges(), right.ranges());
    boolean pretty = level.style().pretty();
    String condition;
    if (!own.isEmpty()) {
      condition =
          " USING "
              + Layout.names(List.copyOf(own.values()))
              + (join.usingAlias() == null ? "" : " AS " + Identifiers.quote(join.usingAlias()));
    } else if (join.on() != null) {
      String on =
          new ExpressionPrinter(level.seeing(sides), indent + Layout.STEP)
              .as(join.on(), SqlType.BOOL);
      condition = " ON " + (pretty ? on : "(" + on + ")");
    } else {
      condition = join.kind() == Plan.JoinKind.INNER ? "" : " ON TRUE";
    }
    String text =
        left.text()
            + Layout.line(indent + Layout.STEP / 2)
            + (join.kind() != Plan.JoinKind.INNER
                ? " " + join.kind()
                : condition.isEmpty() ? " CROSS" : "")
            + " JOIN "
            + (pretty && join.right() instanceof FromItem.Joined inner && inner.alias() == null
                ? "(" + right.text() + ")"
                : right.text())
            + condition;
    List<Slot> columns = new ArrayList<>();
    own.keySet().forEach(name -> columns.add(merge(join, name, left, right)));
    List<Level.Range> ranges = new ArrayList<>();
    if (join.usingAlias() != null) {
      ranges.add(
          new Level.Range(join.usingAlias(), join.usingAlias(), List.copyOf(columns), false));
    }
    Level.bareColumns(sides).stream()
        .filter(slot -> !own.containsKey(slot.written()))
        .forEach(columns::add);
    List<@Nullable String> written = new ArrayList<>();
    sides.stream()
        .filter(Level.Range::bare)
        .forEach(side ->
            written.addAll(
                side.gaps()
                    .spread(
                        side.columns().stream()
                            .flatMap(slot -> Stream.ofNullable(slot.written()))
                            .toList())));
    Gaps gaps = Gaps.ofJoin(own.keySet(), written);
    if (join.alias() != null) {
      return named(join, "(" + text + ")", columns, null, forced, gaps);
    }
    sides.forEach(side ->
        ranges.add(
            new Level.Range(
                side.written(), side.name(), side.columns(), false, side.schema(), side.gaps())));
    ranges.add(new Level.Range(null, "", columns, true, null, gaps));
    return new Printed(pretty ? text : "(" + text + ")", ranges);
  }

  private Map<String, String> mergedNames(FromItem.Joined join, List<Level.Range> before) {
    Map<String, String> names = merged.get(join);
    if (names == null) {
      names = new LinkedHashMap<>();
      for (String name : join.natural() ? sharedColumns(join, before) : join.using()) {
        names.put(name, name);
      }
      merged.put(join, names);
    }
    return names;
  }

  private List<String> sharedColumns(FromItem.Joined join, List<Level.Range> before) {
    List<Level.Range> left = item(join.left(), before, Map.of()).ranges();
    List<Slot> right =
        Level.bareColumns(item(join.right(), concat(before, left), Map.of()).ranges());
    return Level.bareColumns(left).stream()
        .flatMap(slot -> Stream.ofNullable(slot.written()))
        .filter(name -> Level.find(right, name).isPresent())
        .toList();
  }

  private Slot merge(FromItem.Joined join, String name, Printed leftSide, Printed rightSide) {
    Slot left =
        Level.find(Level.bareColumns(leftSide.ranges()), name).orElseThrow(Shown::unhandled);
    Slot right =
        Level.find(Level.bareColumns(rightSide.ranges()), name).orElseThrow(Shown::unhandled);
    SqlType type = Casts.commonType(List.of(left.type(), right.type()), "JOIN");
    List<Slot> candidates =
        switch (join.kind()) {
          case INNER -> List.of(left, right);
          case LEFT -> List.of(left);
          case RIGHT -> List.of(right);
          case FULL -> List.of();
        };
    Optional<Slot> side = candidates.stream().filter(slot -> slot.type().equals(type)).findFirst();
    mergesIntoNeither |= side.isEmpty() && join.alias() == null;
    return side.orElse(new Slot(name, left.name(), type, Identifiers.quote(left.name())));
  }

  private static List<Level.Range> concat(List<Level.Range> first, List<Level.Range> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
