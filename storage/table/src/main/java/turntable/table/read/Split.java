package turntable.table.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.Envelope;
import turntable.table.format.KeyOrder;
import turntable.table.format.Values;
import turntable.table.layer.Contents;
import turntable.table.layer.Layer;
import turntable.table.layer.MemoryLayer;
import turntable.table.layer.Run;

/**
 * Part of a scan of one snapshot, which another process can read with a {@link SplitReader}. Its
 * keys say which rows belong to it, so it has the same rows whatever becomes of the files.
 *
 * @param version the committed version
 * @param committed the layers that held that version when it was made, oldest first. Those in
 *     memory have only the rows within its keys.
 * @param staged likewise, the transaction's own changes
 */
public record Split(
    long tableId,
    long version,
    Wanted wanted,
    List<Keys> keys,
    List<Edit> committed,
    List<Edit> staged) {
  private static final Envelope<Split> SENT =
      new Envelope<>(Split.class, "split", Envelope.WITH_RUNS);

  /**
   * What all the splits of a scan ask for.
   *
   * @param table the stored form of its columns and primary key
   * @param filters they let a reader skip files and pages
   */
  public record Wanted(byte[] table, int[] fields, List<Filter> filters) {
    /** A definition with only what reading or writing its rows needs. */
    public static byte[] tableOf(Definition.Table whole) {
      return StoredObject.tableBytes(
          new Definition.Table(
              whole.columns(), whole.primaryKey(), List.of(), List.of(), whole.nextColumnId()));
    }

    static Wanted of(Definition.Table whole, int[] fields, Pruner pruner) {
      return new Wanted(
          tableOf(whole), fields, pruner.restrictions().stream().map(Filter::of).toList());
    }
  }

  /** A {@link KeyRange} as bytes. Each end is a list of values. */
  public record Keys(byte[] low, boolean lowIncluded, byte[] high, boolean highIncluded) {
    static Keys of(KeyRange range) {
      return new Keys(
          encode(List.of(range.low())),
          range.lowIncluded(),
          encode(List.of(range.high())),
          range.highIncluded());
    }

    KeyRange toRange(KeyOrder order) {
      return new KeyRange(
          order, decode(low).toArray(), lowIncluded, decode(high).toArray(), highIncluded);
    }
  }

  /** A {@link Restriction} as bytes. */
  public sealed interface Filter {
    record OneOf(int field, byte[] values) implements Filter {}

    /** An open end has no value. */
    record Range(int field, Keys ends, @Nullable String like) implements Filter {}

    private static Filter of(Restriction restriction) {
      return switch (restriction) {
        case Restriction.OneOf(int field, List<Object> values) -> new OneOf(field, encode(values));
        case Restriction.Range range ->
            new Range(
                range.field(),
                new Keys(
                    end(range.low()), range.lowIncluded(), end(range.high()), range.highIncluded()),
                range.like());
      };
    }

    default Restriction toRestriction() {
      return switch (this) {
        case OneOf(int field, byte[] values) -> new Restriction.OneOf(field, decode(values));
        case Range(int field, Keys ends, var like) ->
            new Restriction.Range(
                field,
                value(ends.low()),
                ends.lowIncluded(),
                value(ends.high()),
                ends.highIncluded(),
                like);
      };
    }

    private static byte[] end(@Nullable Object value) {
      return encode(value == null ? List.of() : List.of(value));
    }

    private static @Nullable Object value(byte[] end) {
      return decode(end).stream().findFirst().orElse(null);
    }
  }

  static Split of(Base base, Contents staged, Wanted wanted, List<KeyRange> ranges) {
    List<Keys> keys = ranges.stream().map(Keys::of).toList();
    return new Split(base.tableId(), base.version(), wanted, keys, List.of(), within(keys, staged))
        .in(base.contents());
  }

  /** The same rows, in the layers that hold its version now. */
  public Split in(Contents contents) {
    boolean hidden = new Edits(staged).empties();
    return new Split(
        tableId, version, wanted, keys, hidden ? List.of() : within(keys, contents), staged);
  }

  /** For a process of the same release. Splits are never stored. */
  public byte[] toBytes() {
    return SENT.wrap(this);
  }

  public static Split fromBytes(byte[] bytes) {
    return SENT.unwrap(bytes);
  }

  private static List<Edit> within(List<Keys> keys, Contents contents) {
    List<Edit> steps =
        new ArrayList<>(contents.truncated() ? List.of(new Edit.Clear()) : List.of());
    for (Layer layer : contents.layers().reversed()) {
      steps.add(
          switch (layer) {
            case Run run -> new Edit.Add(new Run(run.keyIds(), run.root()), 0);
            case MemoryLayer memory ->
                new Edit.Put(
                    memory.layout(),
                    keys.stream()
                        .flatMap(some -> memory.rowsIn(some.toRange(memory.order())).stream())
                        .toList());
          });
    }
    return steps;
  }

  private static byte[] encode(List<Object> values) {
    return Values.toBytes(new Object[] {values});
  }

  private static List<Object> decode(byte[] bytes) {
    return List.copyOf((List<?>) Values.readKey(bytes, 0, 1)[0]);
  }
}
