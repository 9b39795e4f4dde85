package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Column;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification;
import turntable.sql.syntax.Nodes;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/**
 * {@code ctid}, by which a statement finds again the rows that its subquery has picked. A row's id
 * and stamp stand for it, since they too change when the row does. They are no place in a file, so
 * a statement may only compare them for equality.
 */
final class RowVersions {
  static final String NAME = "ctid";

  private RowVersions() {}

  static Field of(Column id, Column stamp, Binding binding) {
    return new Field(
        NAME,
        CallBinder.scalar(
            binding,
            "||",
            Exprs.map(
                Exprs.references(List.of(id, stamp)),
                part -> CallBinder.scalar(binding, "int8send", List.of(part)))));
  }

  /** A table's rows, with the version as their last column. */
  static Plan scan(int slot, List<Column> columns, Binding binding) {
    WriteTarget.OldRow row =
        new WriteTarget.OldRow(
            columns,
            binding.column(Slots.ROW_ID, SqlType.INT8),
            binding.column(Slots.STAMP, SqlType.INT8));
    List<Plan.Assignment> all = Plans.passOn(columns);
    all.add(binding.assignment(NAME, of(row.rowId(), row.stamp(), binding).value()));
    return new Plan.Project(Slots.scan(slot, row.all()), all);
  }

  /** Whether each is compared with another, or handed on under its own name to be so compared. */
  static boolean areOnlyCompared(Statement.Plannable statement) {
    Set<Expression> fine = Collections.newSetFromMap(new IdentityHashMap<>());
    boolean stars =
        Nodes.all(Query.Select.class, statement)
            .flatMap(select -> select.items().stream())
            .anyMatch(item -> item.value() instanceof Expression.Star);
    for (Record node : Nodes.all(Record.class, statement).toList()) {
      List<@Nullable Expression> sides =
          switch (node) {
            case Expression.Infix test when isEquality(test.operator()) ->
                Arrays.asList(version(test.left()), version(test.right()));
            case Expression.QuantifiedQuery test when isEquality(test.operator()) ->
                Arrays.asList(version(test.value()), only(test.query()));
            case Expression.QuantifiedArray test
                when isEquality(test.operator())
                    && test.array() instanceof Expression.ArrayQuery rows ->
                Arrays.asList(version(test.value()), only(rows.query()));
            case Query.CommonTable table
                when !stars && table.columns().isEmpty() && table.query() instanceof Query query ->
                handedOn(query, table.name(), statement);
            case FromItem.Derived item when !stars ->
                handedOn(item.query(), item.alias().name(), statement);
            default -> List.of();
          };
      if (sides.stream().allMatch(Objects::nonNull)) {
        sides.forEach(side -> fine.add(requireNonNull(side)));
      }
    }
    return Nodes.all(Expression.ColumnName.class, statement)
        .filter(RowVersions::isVersion)
        .allMatch(fine::contains);
  }

  private static boolean isEquality(String operator) {
    return operator.equals("=") || operator.equals("<>");
  }

  private static boolean isVersion(Expression value) {
    return value instanceof Expression.ColumnName name && name.parts().getLast().equals(NAME);
  }

  private static @Nullable Expression version(Expression value) {
    return value instanceof Expression.Subquery one
        ? only(one.query())
        : isVersion(value) ? value : null;
  }

  private static @Nullable Expression only(Query query) {
    return query.body() instanceof Query.Select select
            && select.items().size() == 1
            && !sortsByNumber(query, select)
        ? version(select.items().getFirst().value())
        : null;
  }

  /** Whether ORDER BY gives a version's place in the select list. */
  private static boolean sortsByNumber(Query query, Query.Select select) {
    return IntStream.range(0, select.items().size())
        .filter(i -> version(select.items().get(i).value()) != null)
        .anyMatch(i ->
            query.order().stream()
                .anyMatch(key ->
                    key.value() instanceof Expression.Literal number
                        && number.text().matches("0*" + (i + 1))));
  }

  /** None if a whole row, a star in RETURNING or a list of new names might show them. */
  private static List<@Nullable Expression> handedOn(
      Query query, String name, Statement.Plannable statement) {
    Set<String> names = new HashSet<>(Set.of(name));
    Nodes.all(FromItem.Named.class, statement)
        .filter(use -> use.name().name().equals(name))
        .flatMap(use -> Stream.ofNullable(use.alias()))
        .forEach(alias -> names.add(alias.name()));
    Nodes.all(FromItem.Joined.class, statement)
        .flatMap(join -> Stream.ofNullable(join.alias()))
        .forEach(alias -> names.add(alias.name()));
    boolean joins =
        Nodes.all(Modification.class, statement)
            .anyMatch(write ->
                switch (write) {
                  case Modification.Update update -> !update.from().isEmpty();
                  case Modification.Delete delete -> !delete.using().isEmpty();
                  case Modification.Insert _, Modification.Merge _ -> true;
                });
    boolean shown =
        Nodes.all(Record.class, statement)
            .anyMatch(node ->
                switch (node) {
                  case FromItem.Alias alias ->
                      names.contains(alias.name()) && !alias.columns().isEmpty();
                  case Expression.ColumnName column -> names.contains(column.parts().getLast());
                  case Expression.Star star ->
                      star.qualifier().isEmpty()
                          ? joins
                          : names.contains(star.qualifier().getLast());
                  default -> false;
                });
    return shown || !(query.body() instanceof Query.Select select) || sortsByNumber(query, select)
        ? List.of()
        : select.items().stream()
            .filter(item -> item.alias() == null && isVersion(item.value()))
            .<@Nullable Expression>map(Query.Item::value)
            .toList();
  }
}
