package turntable.table.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.table.format.Schema;
import turntable.table.read.KeyFetcher;
import turntable.table.read.Projection;

/**
 * Reads rows in the order of an index, in lots that grow. It gives up once it has fetched as many
 * rows as the best other way would cost, so that a filter which few rows pass cannot make it much
 * slower than that.
 */
public final class OrderedRead implements OrderedRows {
  private static final int GROWTH = 4;
  private static final int MAX_LOT_ROWS = 4096;
  private static final long MAX_LOT_BYTES = 16 << 20;

  /** So many entries beyond the wanted ones are read without asking what else would cost. */
  private static final int FREE_ENTRIES = 64;

  /** How an index gives an order: by how many of its parts, and whether these leave no ties. */
  private record Match(IndexPath path, boolean backward, int parts, boolean whole) {}

  private final KeyFetcher rows;
  private final AccessPaths paths;
  private final Match match;
  private final Projection projection;
  private final int outputs;
  private final @Nullable HeldRows held;
  private final Iterator<EntryRange> ranges;
  private @Nullable List<Entries> layers;
  private EntryCursor cursor = () -> null;
  private byte @Nullable [] ahead;
  private int lotRows;
  private long read;

  /** How many entries may be read. Until it is {@code priced}, a number that is surely cheap. */
  private long budget;

  private boolean priced;
  private boolean gaveUp;

  private OrderedRead(
      KeyFetcher rows, AccessPaths paths, Match match, Schema schema, int[] fields, int wanted) {
    this.rows = rows;
    this.paths = paths;
    this.match = match;
    outputs = fields.length;
    held = paths.heldBy(match.path.index());
    projection =
        new Projection(
            schema,
            IntStream.concat(IntStream.of(fields), IntStream.of(match.path.index().fieldsRead()))
                .toArray());
    ranges = (match.backward ? match.path.ranges().reversed() : match.path.ranges()).iterator();
    lotRows = Math.clamp(wanted, 1, MAX_LOT_ROWS);
    budget = 2L * wanted + FREE_ENTRIES;
  }

  /** Null if no index has the order, or another way is cheaper. */
  public static @Nullable OrderedRead start(
      KeyFetcher rows,
      AccessPaths paths,
      Schema schema,
      int[] fields,
      List<Restriction> restrictions,
      Wanted wanted) {
    Match best = null;
    for (IndexPath path : paths.all()) {
      Match match = paths.hasOneForm(path.index()) ? match(path, restrictions, wanted) : null;
      if (match != null
          && (best == null
              || (match.whole && !best.whole && path.promise() == best.path.promise()))) {
        best = match;
      }
    }
    if (best == null) {
      return null;
    }
    OrderedRead read = new OrderedRead(rows, paths, best, schema, fields, wanted.rows());
    boolean narrowest =
        best.path.promise() == paths.all().getFirst().promise()
            && IndexPath.on(schema.keyFields()[0], restrictions) == null;
    return narrowest || paths.choose().cost() > read.budget ? read : null;
  }

  private static @Nullable Match match(
      IndexPath path, List<Restriction> restrictions, Wanted wanted) {
    List<KeyPart> parts = path.index().parts();
    int part = path.fixed();
    boolean backward = false;
    boolean whole = wanted.whole();
    for (Key key : wanted.keys()) {
      Restriction restriction = IndexPath.on(key.field(), restrictions);
      if (restriction instanceof Restriction.OneOf listed && listed.values().size() == 1) {
        continue;
      }
      KeyPart next = part < parts.size() ? parts.get(part) : null;
      if (next != null && part == path.fixed()) {
        backward = key.descending() != next.descending();
      }
      boolean withoutNulls =
          next != null
              && (next.nullTest() < 0 || (restriction != null && path.fields().get(key.field())));
      if (next == null
          || next.field() != key.field()
          || !next.isOrdered()
          || backward != (key.descending() != next.descending())
          || (!withoutNulls && backward != (key.nullsFirst() != next.nullsFirst()))) {
        whole = false;
        break;
      }
      part++;
    }
    return part == path.fixed() ? null : new Match(path, backward, part, whole);
  }

  public TableIndex index() {
    return match.path.index();
  }

  @Override
  public boolean gaveUp() {
    return gaveUp;
  }

  @Override
  public @Nullable Batch next() {
    try {
      List<byte[]> lot = gaveUp ? List.of() : nextLot();
      return lot.isEmpty() || gaveUp ? null : rowsOf(lot);
    } catch (BlobException _) {
      // Upkeep may have replaced the files. A scan finds the new ones, or reports the fault.
      gaveUp = true;
      return null;
    }
  }

  /** Unless the index decides the whole order, a lot never ends between entries that tie. */
  private List<byte[]> nextLot() {
    List<byte[]> lot = new ArrayList<>();
    while (!gaveUp && (lot.size() < lotRows || !match.whole)) {
      byte[] entry = ahead != null ? ahead : nextEntry();
      ahead =
          entry != null
                  && lot.size() >= lotRows
                  && !index().agreeOn(match.parts, lot.getLast(), entry)
              ? entry
              : null;
      if (entry == null || ahead != null) {
        break;
      }
      lot.add(entry);
      if (++read > budget && !priced) {
        priced = true;
        budget = paths.choose().cost();
      }
      gaveUp = read > budget || lot.size() > AccessPaths.MAX_KEYS;
    }
    lotRows = Math.min(GROWTH * lotRows, MAX_LOT_ROWS);
    return lot;
  }

  private byte @Nullable [] nextEntry() {
    byte[] entry = cursor.next();
    while (entry == null && ranges.hasNext()) {
      EntryRange range = ranges.next();
      layers = layers != null ? layers : paths.entriesOf(index());
      List<EntryCursor> cursors = new ArrayList<>(layers.size());
      for (Entries layer : layers) {
        cursors.add(bare(layer.read(range, match.backward), cursors.size() == layers.size() - 1));
      }
      cursor = EntryCursor.merge(cursors, match.backward);
      entry = cursor.next();
    }
    return entry;
  }

  /** Without their values, the entries that several layers have for one row are equal. */
  private EntryCursor bare(EntryCursor entries, boolean oldest) {
    if (!index().covers()) {
      return entries;
    }
    return () -> {
      byte[] entry = entries.next();
      if (entry != null && oldest && held != null) {
        held.note(entry);
      }
      return entry == null ? null : EntryBytes.bare(entry, projection.order().width());
    };
  }

  /** The rows whose own entries are in the lot, in its order. Other entries are outdated. */
  private @Nullable Batch rowsOf(List<byte[]> lot) {
    List<Object[]> keys = new ArrayList<>(lot.size());
    lot.forEach(entry -> keys.add(EntryBytes.primaryKey(entry, projection.order().width())));
    List<Batch> batches = new ArrayList<>();
    KeyFetcher source = held == null ? rows : held.inPlaceOf(rows, keys);
    try (BatchStream stream = source.fetch(keys, projection, 1).getFirst()) {
      long bytes = 0;
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        bytes += Batches.bytes(batch);
        if (bytes > MAX_LOT_BYTES) {
          gaveUp = true;
          return null;
        }
        batches.add(batch);
      }
    }
    if (batches.isEmpty()) {
      return new Batch(new Vector[0], 0);
    }
    Batch found = Batches.concat(batches);
    int[] rowAt = new int[lot.size()];
    Arrays.fill(rowAt, -1);
    Comparator<byte[]> order = match.backward ? EntryBytes.ORDER.reversed() : EntryBytes.ORDER;
    index()
        .bareEntries(
            new Batch(
                Arrays.copyOfRange(found.columns(), outputs, found.columns().length), found.size()),
            (row, entry, exact) -> {
              int place = Collections.binarySearch(lot, entry.copy(), order);
              if (place >= 0) {
                rowAt[place] = row;
                gaveUp |= !exact;
              }
            });
    int[] picks = Arrays.stream(rowAt).filter(row -> row >= 0).toArray();
    return gaveUp
        ? null
        : Batches.gather(
            new Batch(Arrays.copyOf(found.columns(), outputs), found.size()), picks, picks.length);
  }
}
