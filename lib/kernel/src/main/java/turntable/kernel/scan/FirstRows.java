package turntable.kernel.scan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;

/**
 * Gives at least the first rows of an order, for a sort, minimum or maximum above it. It reads a
 * source by an index and sends each lot through the rest of the query, until enough rows have come
 * out. If the source declines or gives up, it gives all of the rows instead.
 *
 * @param step the query over one lot, which is its run's one outer value
 * @param whole the same query over the source itself
 */
public record FirstRows(
    Scan scan,
    List<Order> orders,
    ToLongFunction<Run> wanted,
    Operator step,
    int stepSlots,
    Operator whole)
    implements Operator {
  /** More rows than this are found sooner by a scan. */
  private static final int MAX_WANTED = 20_000;

  /** The rows are held until it is known that they are enough. */
  private static final long MAX_HELD_BYTES = 16 << 20;

  /**
   * An order, as far as it is by the source's fields.
   *
   * @param skipsNulls whether rows with NULL in the first key do not count
   * @param applies whether the fields are the query's keys in this run
   */
  public record Order(
      List<OrderedRows.Key> keys, boolean whole, boolean skipsNulls, Predicate<Run> applies) {}

  /** Reads the present lot, for a step that runs at this depth. */
  public static Operator lot(int depth) {
    return Operator.serial(
        run -> RowStream.of(Rows.of((Batch) requireNonNull(run.at(depth).bound(0)))));
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    long count = wanted.applyAsLong(run);
    List<Restriction> restrictions = count > MAX_WANTED ? null : scan.restrictions(run);
    List<RowStream> found = new ArrayList<>();
    Reservation memory = new Reservation(run);
    for (Order order : orders) {
      if (restrictions == null
          || !order.applies.test(run)
          || !collect(run, order, restrictions, (int) count, memory, found)) {
        memory.release();
        return whole.open(run, hints, maxStreams);
      }
    }
    return List.of(RowStream.concat(found).then(memory::release));
  }

  private boolean collect(
      Run run,
      Order order,
      List<Restriction> given,
      int count,
      Reservation memory,
      List<RowStream> found) {
    List<Restriction> restrictions = new ArrayList<>(given);
    int first = order.keys.getFirst().field();
    if (order.skipsNulls && given.stream().noneMatch(restriction -> restriction.field() == first)) {
      restrictions.add(new Restriction.Range(first, null, false, null, false));
    }
    OrderedRows source =
        run.source(scan.slot())
            .scanInOrder(
                scan.fieldIndexes(),
                restrictions,
                new OrderedRows.Wanted(order.keys, order.whole, count));
    if (source == null) {
      return false;
    }
    for (long rows = 0, bytes = 0; rows < count; ) {
      run.environment().checkCancelled();
      Batch lot = source.next();
      if (lot == null) {
        return !source.gaveUp();
      }
      RowStream results =
          lot.size() == 0 ? RowStream.EMPTY : run.stream(step, new Object[] {lot}, stepSlots);
      for (Rows some = results.next(); some != null; some = results.next()) {
        rows += some.size();
        bytes += Batches.bytes(some.toBatch());
        if (bytes > MAX_HELD_BYTES || !memory.tryHold(bytes)) {
          return false;
        }
        found.add(RowStream.of(some));
      }
    }
    return true;
  }
}
