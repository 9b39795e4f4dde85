package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.FromItem;

/**
 * The columns that one item of FROM makes visible.
 *
 * @param name null for a join, whose columns have only bare names
 * @param schema set for a table without an alias, which can be named in full
 * @param own the fields of the whole row: a relation's present columns, whatever an alias or an
 *     older view calls them
 * @param hidden columns that can be named, but that a star leaves out
 * @param bare whether the columns can be named without the range's name; not so inside a join
 * @param wholeRow what the range's own name stands for
 * @param onRead told when a column is used
 */
record Range(
    @Nullable String name,
    @Nullable String schema,
    List<Field> fields,
    List<Field> own,
    List<Field> hidden,
    boolean bare,
    WholeRow wholeRow,
    Runnable onRead,
    Gaps gaps) {
  /**
   * How to tell a row from the NULL that an outer join puts in its place.
   *
   * @param witness a column that is never NULL in a real row
   * @param scalar whether the range is a function's single value, and no row at all
   * @param relation the table or view whose row type it has
   */
  record WholeRow(
      @Nullable Expr witness, boolean optional, boolean scalar, @Nullable Relation relation) {
    static final WholeRow PLAIN = new WholeRow(null, false, false, null);

    WholeRow withWitness(@Nullable Expr column) {
      return new WholeRow(column, optional, scalar, relation);
    }
  }

  static Range of(String name, List<Column> columns) {
    return ofFields(name, Field.of(columns));
  }

  static Range ofFields(@Nullable String name, List<Field> fields) {
    return new Range(
        name, null, fields, fields, List.of(), true, WholeRow.PLAIN, () -> {}, Gaps.NONE);
  }

  static Range aliased(FromItem.Alias alias, List<Field> fields) {
    return ofFields(
        alias.name(), Field.renamed(fields, alias.columns(), "table \"" + alias.name() + '"'));
  }

  /** A relation's range, under its alias or else its own name. */
  static Range ofRelation(Relation relation, FromItem.@Nullable Alias alias, List<Field> fields) {
    return new Range(
        alias == null ? relation.name() : alias.name(),
        alias == null ? relation.schema() : null,
        alias == null ? fields : aliased(alias, fields).fields(),
        fields,
        List.of(),
        true,
        new WholeRow(null, false, false, relation),
        () -> {},
        Gaps.NONE);
  }

  Range withOwn(List<Field> present) {
    return new Range(name, schema, fields, present, hidden, bare, wholeRow, onRead, gaps);
  }

  Range with(Gaps dropped) {
    return new Range(name, schema, fields, own, hidden, bare, wholeRow, onRead, dropped);
  }

  /** The alias without the names that it gave to columns since dropped. */
  static FromItem.@Nullable Alias withoutDropped(FromItem.@Nullable Alias alias, Gaps gaps) {
    return alias == null ? null : new FromItem.Alias(alias.name(), gaps.skip(alias.columns()));
  }

  Range with(WholeRow row) {
    return new Range(name, schema, fields, own, hidden, bare, row, onRead, gaps);
  }

  Range hiding(Field field) {
    return new Range(name, schema, fields, own, List.of(field), bare, wholeRow, onRead, gaps);
  }

  Range whenRead(Runnable action) {
    return new Range(name, schema, fields, own, hidden, bare, wholeRow, action, gaps);
  }

  Range qualifiedOnly() {
    return new Range(name, schema, fields, own, hidden, false, wholeRow, onRead, gaps);
  }

  Range optional() {
    return with(new WholeRow(wholeRow.witness(), true, wholeRow.scalar(), wholeRow.relation()));
  }

  List<Field> readAll() {
    onRead.run();
    return fields;
  }

  @Nullable Expr find(String column, int position) {
    Expr found = null;
    for (Field field : hidden) {
      if (field.name().equals(column)) {
        return field.value();
      }
    }
    for (Field field : fields) {
      if (field.name().equals(column)) {
        if (found != null) {
          throw ambiguous(column, position);
        }
        found = field.value();
        onRead.run();
      }
    }
    return found;
  }

  static SqlException ambiguous(String column, int position) {
    return new SqlException(
            SqlState.AMBIGUOUS_COLUMN, "column reference \"" + column + "\" is ambiguous")
        .at(position);
  }

  /** Both lists together, which must not use a name twice. */
  static List<Range> concat(List<Range> left, List<Range> right) {
    for (Range one : right) {
      for (Range other : left) {
        boolean differentTables =
            one.schema != null && other.schema != null && !one.schema.equals(other.schema);
        if (one.name != null && one.name.equals(other.name) && !differentTables) {
          throw new SqlException(
              SqlState.DUPLICATE_ALIAS, "table name \"" + one.name + "\" specified more than once");
        }
      }
    }
    List<Range> both = new ArrayList<>(left);
    both.addAll(right);
    return both;
  }
}
