package turntable.proxy.dispatch.statement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.GrantedKey;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** A read whose answer depends on one row only, which its parameters name by its primary key. */
public final class KeyRead {
  /** Within each of these, equal values are the same objects with the same hash. */
  private static final List<Set<TypeKind>> FAMILIES =
      List.of(
          Set.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8),
          Set.of(TypeKind.TEXT, TypeKind.VARCHAR),
          Set.of(TypeKind.UUID));

  /** Stands for any other statement. */
  private static final KeyRead NONE = new KeyRead(new int[0], new TypeCodec[0]);

  private final int[] parameters;
  private final TypeCodec[] codecs;

  private KeyRead(int[] parameters, TypeCodec[] codecs) {
    this.parameters = parameters;
    this.codecs = codecs;
  }

  static KeyRead of(BoundStatement bound) {
    if (!(bound.program() instanceof Program.Read<Plan> read)
        || Plans.anyExpression(read.query(), expr -> Exprs.subquery(expr) != null)) {
      return NONE;
    }
    for (Plan rows = read.query();
        Plans.children(rows).size() == 1;
        rows = Plans.children(rows).getFirst()) {
      if (rows instanceof Plan.Filter(Plan.Scan scan, Expr condition)) {
        return of(bound.relations().get(scan.slot()), scan, condition);
      }
    }
    return NONE;
  }

  private static KeyRead of(Relation relation, Plan.Scan scan, Expr condition) {
    if (!(relation.definition() instanceof Definition.Table table) || table.primaryKey() == null) {
      return NONE;
    }
    Map<Integer, Expr.Parameter> byColumn = new HashMap<>();
    for (Expr term : Exprs.conjuncts(condition)) {
      if (term instanceof Expr.Compare(var _, Expr left, Expr right)) {
        for (Expr side : List.of(left, right)) {
          if (KeyedWrites.widened(side) instanceof Expr.Parameter parameter) {
            byColumn.put(KeyedWrites.columnFixedBy(term, scan, table), parameter);
          }
        }
      }
    }
    List<Integer> key = table.primaryKey().columnIds();
    int[] parameters = new int[key.size()];
    TypeCodec[] codecs = new TypeCodec[key.size()];
    for (Definition.TableColumn column : table.columns()) {
      int place = key.indexOf(column.id());
      if (place >= 0) {
        Expr.Parameter parameter = byColumn.get(column.id());
        if (parameter == null || !areAlike(parameter.type(), column.type())) {
          return NONE;
        }
        parameters[place] = parameter.index();
        codecs[place] = Types.codec(column.type());
      }
    }
    return new KeyRead(parameters, codecs);
  }

  private static boolean areAlike(SqlType one, SqlType other) {
    return !one.array()
        && !other.array()
        && FAMILIES.stream()
            .anyMatch(kinds -> kinds.contains(one.kind()) && kinds.contains(other.kind()));
  }

  public boolean namesOneRow() {
    return parameters.length > 0;
  }

  /**
   * What to {@link ReadPoint#aboutKey ask a read point} about the row, or zero if it names none.
   */
  public long question(long tableId, List<@Nullable Object> arguments) {
    List<Object> key = new ArrayList<>(parameters.length);
    for (int parameter : parameters) {
      Object value = arguments.get(parameter);
      if (value == null) {
        return 0;
      }
      key.add(value);
    }
    return key.isEmpty()
        ? 0
        : ReadPoint.aboutKey(tableId, GrantedKey.hash(GrantedKey.PRIMARY, key, codecs));
  }
}
