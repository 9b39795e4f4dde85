package turntable.engine.write;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.AgainException;
import turntable.engine.write.chain.Head;
import turntable.engine.write.chain.Version;
import turntable.engine.write.lock.Headroom;
import turntable.engine.write.lock.Increment;
import turntable.engine.write.lock.Locking;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.RowKey;
import turntable.engine.write.seal.Expectations;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.table.Row;

/**
 * Updates that only add to a row, in a table that is set to merge them. They share the row's lock,
 * and their sum is added when their transactions commit.
 */
final class Merging {
  private Merging() {}

  /** Stages the write as an increment. Null, with nothing locked, if it must be an ordinary one. */
  static @Nullable StagedPart stage(
      WriteRun run, Locking locking, Request.Merge merge, Proposal proposal) {
    RowKey key = proposal.oldKey();
    Locks locks = locking.writer().locks();
    Row read = requireNonNull(key.findIn(run.view().own()));
    Increment increment = difference(key, read, proposal, merge.columns());
    // A lone write's own commit is quicker, unless it would have to wait for others' increments.
    boolean lone = run.request().commitId() != null;
    if (increment == null
        || (lone && !locks.isIncrementedByOthers(locking.holder(), key))
        || locks.keepsIncrementsOff(locking.holder(), key)
        || (run.view().staged() && key.differs(run.view().own(), run.view().committed()))) {
      return null;
    }
    if (lone && run.request().early() != null) {
      throw AgainException.overtaken();
    }

    // In this order, an increment that commits meanwhile is counted twice and not missed.
    Map<Integer, Headroom.Reach> reach = locking.reserve(increment);
    Head head = locking.writer().head();
    Head.Sight sight = head.new Sight();
    Row row = sight.find(key);
    sight.awaitCommitted();
    if (row == null || row.id() != read.id() || !hasRoom(run, proposal, row, increment, reach)) {
      locking.unreserve();
      return null;
    }
    head.settle();
    Version base = head.version();
    StagedPart part =
        new StagedPart(
            run.stamp(),
            StagedPart.Kind.INCREMENT,
            run.epoch(),
            base.number(),
            base.position(),
            new byte[0],
            increment.toBytes(),
            0,
            run.operation(),
            run.request().call().shape(),
            null);
    return locking.keep(part, Map.of(key, LockMode.INCREMENT), false, false);
  }

  /** The engine has done the statement's arithmetic, in its own dialect. */
  private static @Nullable Increment difference(
      RowKey key, Row old, Proposal proposal, List<Integer> columns) {
    Map<Integer, BigDecimal> amounts = new TreeMap<>();
    for (int column : columns) {
      BigDecimal before = exact(old.values()[column]);
      BigDecimal after = exact(proposal.changed()[column]);
      if (before == null || after == null) {
        return null;
      }
      amounts.put(column, after.subtract(before));
    }
    return new Increment(key, amounts);
  }

  /**
   * The proxy has seen to it that each constraint holds on a whole range if it does at both ends.
   */
  private static boolean hasRoom(
      WriteRun run,
      Proposal proposal,
      Row row,
      Increment increment,
      Map<Integer, Headroom.Reach> reach) {
    List<Proposal> ends = new ArrayList<>(2);
    for (boolean up : List.of(false, true)) {
      @Nullable Object[] values = proposal.changed().clone();
      System.arraycopy(row.values(), 0, values, 0, row.values().length);
      for (int column : increment.amounts().keySet()) {
        Headroom.Reach both = requireNonNull(reach.get(column));
        values[column] =
            sum(
                values[column],
                up ? both.up() : both.down(),
                run.layout().fieldTypes().get(column));
        if (values[column] == null) {
          return false;
        }
      }
      ends.add(new Proposal(proposal.action(), row.id(), row.stamp(), proposal.key(), values));
    }
    return Constraints.hold(run, ends);
  }

  /** The rows that increments make, and the keys that are locked for them. */
  record Applied(StagedPart part, Map<RowKey, LockMode> keys) {}

  /**
   * Adds the increments to the newest rows. Keys are locked in one order, so two of these never
   * deadlock.
   */
  static Applied apply(Locking locking, List<StagedPart> parts, long stamp) {
    TableWriter writer = locking.writer();
    Layout layout = writer.layout();
    Map<RowKey, Increment> sums = new HashMap<>();
    for (StagedPart part : parts) {
      Increment increment = Increment.of(part, layout);
      sums.merge(increment.key(), increment, Increment::plus);
    }
    List<RowKey> keys =
        sums.keySet().stream().sorted(Comparator.comparingLong(RowKey::hash)).toList();
    keys.forEach(locking::lockToApply);

    Head.Sight sight = writer.head().new Sight();
    Expectations expectations = new Expectations();
    List<Row> rows = new ArrayList<>(keys.size());
    for (RowKey key : keys) {
      Row row = sight.find(key);
      if (row == null) {
        throw new AgainException(Reply.Why.LOCK_LOST);
      }
      expectations.expect(key, row.stamp());
      rows.add(new Row(row.id(), stamp, false, added(row, requireNonNull(sums.get(key)), layout)));
    }
    Version base = writer.confirm(expectations);
    if (base == null) {
      throw AgainException.overtaken();
    }
    StagedPart part =
        new StagedPart(
            stamp,
            StagedPart.Kind.ROWS,
            parts.stream().mapToLong(StagedPart::epoch).min().orElseThrow(),
            base.number(),
            base.position(),
            writer.changes().encode(writer.changes().of(rows, base.position())),
            expectations.toBytes(),
            0,
            parts.getLast().operation(),
            parts.getLast().shape(),
            null);
    return new Applied(
        part, keys.stream().collect(Collectors.toMap(key -> key, _ -> LockMode.APPLY)));
  }

  /** Only a rival's commit can have left no room. */
  private static @Nullable Object[] added(Row row, Increment increment, Layout layout) {
    @Nullable Object[] values = row.values().clone();
    increment
        .amounts()
        .forEach((column, amount) -> {
          values[column] = sum(values[column], amount, layout.fieldTypes().get(column));
          if (values[column] == null) {
            throw new AgainException(Reply.Why.LOCK_LOST);
          }
        });
    return values;
  }

  /** Null for a null, a NaN or an infinity. */
  private static @Nullable BigDecimal exact(@Nullable Object value) {
    return value instanceof Long whole
        ? BigDecimal.valueOf(whole)
        : value instanceof BigDecimal decimal ? decimal : null;
  }

  /** Null unless the column can hold it. */
  private static @Nullable Object sum(@Nullable Object value, BigDecimal amount, SqlType type) {
    BigDecimal before = exact(value);
    if (before == null) {
      return null;
    }
    BigDecimal sum = before.add(amount);
    if (type.kind() == TypeKind.NUMERIC) {
      BigDecimal scaled = sum.setScale(type.scale(), RoundingMode.UNNECESSARY);
      return scaled.precision() <= type.precision() ? scaled : null;
    }
    int bits =
        type.kind() == TypeKind.INT2
            ? Short.SIZE
            : type.kind() == TypeKind.INT4 ? Integer.SIZE : Long.SIZE;
    return sum.toBigIntegerExact().bitLength() < bits ? sum.longValueExact() : null;
  }
}
