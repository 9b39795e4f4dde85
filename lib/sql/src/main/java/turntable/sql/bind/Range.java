package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.FromItem;

/**
 * The columns that one item of FROM makes visible.
 *
 * @param name null for a join, whose columns have only bare names
 * @param schema set for a table without an alias, which can be named in full
 * @param own the fields of the whole row: a relation's present columns, whatever an alias calls
 *     them
 * @param hidden columns that can be named, but that a star leaves out
 * @param bare whether the columns can be named without the range's name; not so inside a join
 * @param wholeRow what the range's own name stands for
 * @param onRead told when a column is used
 * @param number what a {@link ColumnId} knows it by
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
    int number) {
  private static final int UNNUMBERED = Integer.MIN_VALUE;

  /** PostgreSQL's catalog tables have lower ids, and its views over them this or higher ones. */
  private static final long FIRST_SYSTEM_VIEW = 12_000;

  /**
   * How to tell a row from the NULL that an outer join puts in its place.
   *
   * @param witness a column that is never NULL in a real row
   * @param scalar whether the range is a function's single value, and no row at all
   * @param relation the table or view whose row type it has
   * @param ofFunction whether the rows only have that type, and come from a function
   */
  record WholeRow(
      @Nullable Expr witness,
      boolean optional,
      boolean scalar,
      @Nullable Relation relation,
      boolean ofFunction) {
    static final WholeRow PLAIN = new WholeRow(null, false, false, null, false);

    WholeRow withWitness(@Nullable Expr column) {
      return new WholeRow(column, optional, scalar, relation, ofFunction);
    }
  }

  static Range of(String name, List<Column> columns) {
    return ofFields(name, Field.of(columns));
  }

  static Range ofFields(@Nullable String name, List<Field> fields) {
    return new Range(
        name, null, fields, fields, List.of(), true, WholeRow.PLAIN, () -> {}, UNNUMBERED);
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
        new WholeRow(null, false, false, relation, false),
        () -> {},
        UNNUMBERED);
  }

  Range withHidden(List<Field> more) {
    return new Range(name, schema, fields, own, more, bare, wholeRow, onRead, number);
  }

  Range withOwn(List<Field> present) {
    return new Range(name, schema, fields, present, hidden, bare, wholeRow, onRead, number);
  }

  Range withFields(List<Field> named) {
    return new Range(name, schema, named, own, hidden, bare, wholeRow, onRead, number);
  }

  Range numbered(int given) {
    return new Range(
        name,
        schema,
        fields,
        own,
        hidden.stream()
            .map(field -> field.with(new ColumnId(given, ColumnId.TABLE_OID, 0), 0))
            .toList(),
        bare,
        wholeRow,
        onRead,
        given);
  }

  /** The row that a check, an index or a generated column reads. */
  static Range ofOwnRow(Relation table, List<Field> row) {
    List<Field> fields = Field.identified(row, ColumnId.OWN_ROW, 0, table);
    return new Range(
        table.name(),
        table.schema(),
        fields,
        fields,
        List.of(),
        true,
        WholeRow.PLAIN,
        () -> {},
        ColumnId.OWN_ROW);
  }

  Range with(WholeRow row) {
    return new Range(name, schema, fields, own, hidden, bare, row, onRead, number);
  }

  Range hiding(Field field) {
    return new Range(name, schema, fields, own, List.of(field), bare, wholeRow, onRead, number);
  }

  Range whenRead(Runnable action) {
    return new Range(name, schema, fields, own, hidden, bare, wholeRow, action, number);
  }

  Range qualifiedOnly() {
    return new Range(name, schema, fields, own, hidden, false, wholeRow, onRead, number);
  }

  Range optional() {
    return with(
        new WholeRow(
            wholeRow.witness(),
            true,
            wholeRow.scalar(),
            wholeRow.relation(),
            wholeRow.ofFunction()));
  }

  /** In PostgreSQL, where every relation but a view has them. A function's rows have none. */
  boolean hasSystemColumns() {
    Relation relation = wholeRow.relation();
    return relation != null
        && !wholeRow.ofFunction()
        && switch (relation.definition()) {
          case Definition.View view -> view.partition() != null;
          case Definition.SystemView _ -> relation.oid() < FIRST_SYSTEM_VIEW;
          default -> true;
        };
  }

  List<Field> readAll() {
    onRead.run();
    return fields;
  }

  @Nullable Field find(String column, int position) {
    Field found = null;
    for (Field field : hidden) {
      if (field.name().equals(column)) {
        return field;
      }
    }
    for (Field field : fields) {
      if (field.name().equals(column)) {
        if (found != null) {
          throw ambiguous(column, position);
        }
        found = field;
        onRead.run();
      }
    }
    return found;
  }

  @Nullable Field find(ColumnId id) {
    for (Field field : id.column() == ColumnId.TABLE_OID ? hidden : fields) {
      if (field.label() != null && field.id().equals(id)) {
        return field;
      }
    }
    return null;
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
        // A stored query goes by numbers, and its tables may have come to share a name.
        if (one.number == UNNUMBERED
            && one.name != null
            && one.name.equals(other.name)
            && !differentTables) {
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
