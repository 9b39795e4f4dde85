package turntable.kernel;

import java.util.List;
import turntable.sql.plan.Expr;

/**
 * What a source's indexes offer a planner. Beyond its own fields the source knows computed ones,
 * which a query cannot read but may restrict or order by.
 *
 * @param computed expressions whose columns have the source's fields as their ids
 * @param firstComputed the number of the first of them as a field
 * @param digest tells offers apart, since a plan is right only for the offer that it was made with
 */
public record IndexOffer(List<Index> indexes, List<Expr> computed, int firstComputed, long digest) {
  public static final IndexOffer NONE = new IndexOffer(List.of(), List.of(), 0, 0);

  /** {@code fields} are those that it is sorted by. A partial one holds only some rows. */
  public record Index(List<Integer> fields, boolean unique, boolean partial) {}

  public boolean sortsBy(int field) {
    return indexes.stream().anyMatch(index -> index.fields().contains(field));
  }
}
