package turntable.sql.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.type.SqlType;

/**
 * A query or write after binding.
 *
 * @param relations for each slot, its relation; the target for CONFLICTS, CHANGED and SUPPLIED
 * @param dependencies every relation that a name resolved to, views and sequences included
 * @param results the columns that the client gets; empty for a write without RETURNING
 * @param volatility that of the least predictable function called
 */
public record BoundStatement(
    Program<Plan> program,
    List<Source> sources,
    List<Relation> relations,
    List<Relation> dependencies,
    List<SqlType> parameters,
    List<ResultColumn> results,
    ScalarFunction.Volatility volatility,
    List<Use> uses) {
  public BoundStatement with(Program<Plan> changed, List<SqlType> itsParameters) {
    return new BoundStatement(
        changed, sources, relations, dependencies, itsParameters, results, volatility, uses);
  }

  public BoundStatement withSlot(Source source, Relation relation) {
    return new BoundStatement(
        program,
        Stream.concat(sources.stream(), Stream.of(source)).toList(),
        Stream.concat(relations.stream(), Stream.of(relation)).toList(),
        dependencies,
        parameters,
        results,
        volatility,
        uses);
  }

  public BoundStatement withSource(int slot, Source source) {
    List<Source> changed = new ArrayList<>(sources);
    changed.set(slot, source);
    return new BoundStatement(
        program, changed, relations, dependencies, parameters, results, volatility, uses);
  }

  public BoundStatement asVolatile() {
    return new BoundStatement(
        program,
        sources,
        relations,
        dependencies,
        parameters,
        results,
        ScalarFunction.Volatility.VOLATILE,
        uses);
  }

  /** Whether what it does can depend on a table's column. A write is taken to use them all. */
  public boolean uses(long tableId, int columnId) {
    if (!(program instanceof Program.Read<Plan> read)) {
      return true;
    }
    Set<Column> scanned = new HashSet<>();
    Plans.forEach(
        read.query(),
        node -> {
          if (node instanceof Plan.Scan scan
              && relations.get(scan.slot()).id() == tableId
              && relations.get(scan.slot()).definition() instanceof Definition.Table table) {
            for (int i = 0; i < scan.fields().size(); i++) {
              int field = scan.fields().get(i);
              if (field < table.columns().size() && table.columns().get(field).id() == columnId) {
                scanned.add(scan.output().get(i));
              }
            }
          }
        });
    return read.query().output().stream().anyMatch(scanned::contains)
        || Plans.anyExpression(
            read.query(),
            expr ->
                expr instanceof Expr.Reference reference && scanned.contains(reference.column()));
  }

  /**
   * A privilege that the statement needs: the session's own, or else that of the owner of the view
   * {@code viaViewId}.
   */
  public record Use(long relationId, long viaViewId, Access.Privilege privilege) {
    /**
     * In place of a view: the right is the session's, but its own text does not name the relation.
     */
    public static final long UNNAMED = -1;

    /** The same for the function of a check, which is needed only once there is a row to test. */
    public static final long OF_CHECK = -2;

    /** And for that of an index, which is needed only for a row that has it computed. */
    public static final long OF_INDEX = -3;

    /** For a text that was printed from a stored tree, whose names were looked up long ago. */
    public static List<Use> unnamed(List<Use> uses) {
      return uses.stream()
          .map(use -> use.viaViewId == 0 ? new Use(use.relationId, UNNAMED, use.privilege) : use)
          .toList();
    }
  }

  /**
   * {@code slot} and {@code columnId} name the stored column that this one merely repeats, or are
   * -1 and 0. If it is read from a relation that has no slot, such as a view, {@code viewId} takes
   * the slot's place. {@code foldedModifier} is its type modifier once constants are worked out.
   */
  public record ResultColumn(
      String name,
      SqlType type,
      int slot,
      long viewId,
      int columnId,
      int foldedModifier,
      @Nullable String collation) {}
}
