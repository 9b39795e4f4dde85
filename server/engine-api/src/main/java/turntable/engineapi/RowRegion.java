package turntable.engineapi;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Some columns of those rows of a table, present or not, that meet all of some terms and
 * conditions. Columns are named by id. Conditions are not encoded: they stay in the proxy.
 */
public record RowRegion(List<Term> terms, List<RowCondition> conditions, Set<Integer> columnIds) {
  public RowRegion(List<Term> terms, Set<Integer> columnIds) {
    this(terms, List.of(), columnIds);
  }

  /** Stands for a column that differs after any write to its row. */
  public static final int STAMP = -1;

  /** The column compares in this way with at least one of the values. */
  public record Term(
      int columnId, TypeKind family, Expr.Comparison comparison, List<Object> values) {
    public Term on(int otherColumn) {
      return new Term(otherColumn, family, comparison, values);
    }
  }

  /** Types of one family have the same values, order and hashes. Null if no term can have it. */
  public static @Nullable TypeKind familyOf(SqlType type) {
    return type.array()
        ? null
        : switch (type.kind()) {
          case INT2, INT4, INT8 -> TypeKind.INT8;
          case TEXT, VARCHAR -> TypeKind.TEXT;
          case BOOL, NUMERIC, BPCHAR, BYTEA, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID ->
              type.kind();
          default -> null;
        };
  }

  /** Without what means nothing under this definition, which only adds rows. */
  public RowRegion under(Definition.Table table) {
    return new RowRegion(
        terms.stream()
            .filter(term ->
                table.columns().stream()
                    .anyMatch(column ->
                        column.id() == term.columnId() && familyOf(column.type()) == term.family()))
            .toList(),
        conditions.stream().filter(condition -> condition.suits(table)).toList(),
        columnIds);
  }

  /** The hashes of its rows' primary keys, or null unless it names them, and at most so many. */
  public long @Nullable [] keyHashes(Definition.Table table, int most) {
    if (table.primaryKey() == null) {
      return null;
    }
    List<Integer> ids = table.primaryKey().columnIds();
    TypeCodec[] codecs = new TypeCodec[ids.size()];
    List<List<Object>> keys = List.of(List.of());
    for (int i = 0; i < codecs.length; i++) {
      int id = ids.get(i);
      Term term =
          terms.stream()
              .filter(each -> each.columnId() == id && each.comparison() == Expr.Comparison.EQUAL)
              .findFirst()
              .orElse(null);
      if (term == null || (long) keys.size() * term.values().size() > most) {
        return null;
      }
      codecs[i] = Types.codec(SqlType.of(term.family()));
      keys =
          keys.stream()
              .flatMap(key ->
                  term.values().stream()
                      .map(value -> Stream.concat(key.stream(), Stream.of(value)).toList()))
              .toList();
    }
    return keys.stream()
        .mapToLong(key -> GrantedKey.hash(GrantedKey.PRIMARY, key, codecs))
        .toArray();
  }

  /** One row for each: its columns, and then four values for each term. */
  public static byte[] encode(List<RowRegion> regions) {
    List<@Nullable Object[]> rows = new ArrayList<>(regions.size());
    for (RowRegion region : regions) {
      List<Object> row = new ArrayList<>();
      row.add(region.columnIds.stream().sorted().map(Long::valueOf).toList());
      for (Term term : region.terms) {
        Collections.addAll(
            row,
            (long) term.columnId(),
            term.family().name(),
            term.comparison().name(),
            term.values());
      }
      rows.add(row.toArray());
    }
    return Values.encodeRows(rows.iterator(), Integer.MAX_VALUE);
  }

  public static List<RowRegion> decode(byte[] bytes) {
    List<RowRegion> regions = new ArrayList<>();
    for (@Nullable Object[] row : Values.decodeRows(bytes)) {
      List<Term> terms = new ArrayList<>();
      for (int i = 1; i < row.length; i += 4) {
        terms.add(
            new Term(
                ((Long) requireNonNull(row[i])).intValue(),
                TypeKind.valueOf((String) requireNonNull(row[i + 1])),
                Expr.Comparison.valueOf((String) requireNonNull(row[i + 2])),
                List.copyOf((List<?>) requireNonNull(row[i + 3]))));
      }
      Set<Integer> columnIds = new HashSet<>();
      ((List<?>) requireNonNull(row[0])).forEach(id -> columnIds.add(((Long) id).intValue()));
      regions.add(new RowRegion(terms, columnIds));
    }
    return regions;
  }
}
