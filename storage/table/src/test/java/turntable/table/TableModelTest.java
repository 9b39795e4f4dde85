package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.Restriction;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.type.NonFinite;
import turntable.sql.type.SqlType;
import turntable.table.format.Schema;
import turntable.table.upkeep.TableCheck;
import turntable.table.upkeep.TableCleanUp;

/** Random histories of one table, checked against a sorted map. */
@Execution(ExecutionMode.CONCURRENT)
class TableModelTest {
  private static final Comparator<List<Object>> KEY_ORDER =
      Comparator.<List<Object>, Long>comparing(key -> (Long) key.get(0))
          .thenComparing(key -> (String) key.get(1));
  private static final Definition.Key UNIQUE = new Definition.Key("by_stamp", List.of(4));

  /** A version as it was read, with each row's values by column id. */
  private record Past(
      long version,
      long position,
      Definition.Table definition,
      NavigableMap<List<Object>, Map<Integer, Object>> rows,
      Snapshot held) {}

  private Random random;
  private Fixture fixture;
  private List<StoredTables> nodes;
  private int keySpace;
  private long stamp;
  private final NavigableMap<List<Object>, Map<Integer, Object>> model = new TreeMap<>(KEY_ORDER);
  private final List<Past> past = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void agreesWithAMap(long seed) {
    random = new Random(seed);
    keySpace = seed % 4 == 0 ? 6000 : 300;
    fixture =
        new Fixture(
            Fixture.withUnique(
                UNIQUE,
                Fixture.table(
                    List.of(2, 1),
                    SqlType.TEXT,
                    SqlType.INT4,
                    SqlType.numeric(12, 2),
                    SqlType.INT8,
                    SqlType.TEXT)));
    nodes =
        List.of(
            fixture.node(),
            fixture.node(),
            fixture.node(new StoredTables.Settings(40_000, 0, 0, Long.MAX_VALUE)));
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    for (int step = 0; step < 120; step++) {
      switch (random.nextInt(20)) {
        case 0, 1 -> bulkWrite();
        case 2, 3, 4 -> node().upkeep(Fixture.TABLE, true);
        case 5 -> alter();
        case 6 -> fixture.flip();
        case 7 -> {
          past.subList(0, past.size() / 2).clear();
          cleanUp.sweep(past.isEmpty() ? fixture.now().position() : past.getFirst().position());
        }
        case 8 -> {
          if (random.nextInt(4) == 0) {
            model.clear();
            fixture.commit(
                node(), new Change.Several(List.of(new Change.Truncate(), smallChange())));
          }
        }
        default -> {
          Snapshot before = fixture.latest(node());
          Change change = smallChange();
          check(before.with(change), model);
          fixture.commit(node(), change);
        }
      }
      Snapshot latest = fixture.latest(node());
      past.add(
          new Past(
              latest.version(),
              fixture.now().position(),
              fixture.definition,
              new TreeMap<>(model),
              latest));
      check(latest, model);
      checkPast(past.get(random.nextInt(past.size())));
    }
    assertThat(new TableCheck(fixture.catalog, fixture.blobs).checkAll().problems()).isEmpty();
    fixture.close();
  }

  private StoredTables node() {
    return nodes.get(random.nextInt(nodes.size()));
  }

  private void checkPast(Past then) {
    Definition.Table current = fixture.definition;
    Snapshot again = node().atPosition(Fixture.TABLE, then.position(), then.definition());
    assertThat(again.version()).isEqualTo(then.version());
    try {
      check(again, then.rows());
      check(then.held(), then.rows());
    } catch (SqlException refused) {
      // Upkeep may have shed a column that was dropped since. Anything else must be readable.
      assertThat(refused.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
      assertThat(current.columns().containsAll(then.definition().columns())).isFalse();
    }
    Snapshot replayed = node().at(Fixture.TABLE, then.version(), then.position(), current);
    for (Change change :
        node()
            .changesBetween(
                Fixture.TABLE,
                then.version(),
                fixture.head().version(),
                fixture.now().position(),
                current)) {
      replayed = replayed.with(change);
    }
    check(replayed, model);
  }

  private List<Object> randomKey() {
    return List.of(
        (long) random.nextInt(keySpace) - 20, List.of("", "a", "é").get(random.nextInt(3)));
  }

  private Map<Integer, Object> put(List<Object> key) {
    Map<Integer, Object> row =
        new HashMap<>(
            Map.of(
                2,
                key.get(0),
                1,
                key.get(1),
                4,
                ++stamp,
                Schema.ROW_ID,
                random.nextLong(),
                Schema.STAMP,
                stamp));
    for (Definition.TableColumn column : fixture.definition.columns()) {
      if (!row.containsKey(column.id())) {
        row.put(
            column.id(),
            random.nextInt(5) == 0
                ? null
                : switch (column.type().kind()) {
                  case NUMERIC ->
                      random.nextInt(3000) == 0
                          ? NonFinite.NAN
                          : BigDecimal.valueOf(random.nextInt(), 2);
                  case TEXT -> "v" + random.nextInt(20);
                  default -> random.nextLong() >> random.nextInt(64);
                });
      }
    }
    model.put(key, row);
    return row;
  }

  private static Object[] fields(Map<Integer, Object> row, Definition.Table definition) {
    Schema schema = new Schema(definition);
    return IntStream.range(0, schema.fieldCount())
        .mapToObj(schema::field)
        .map(field -> row.getOrDefault(field.id(), field.missingValue()))
        .toArray();
  }

  private Change smallChange() {
    List<Row> rows = new ArrayList<>();
    for (int left = random.nextInt(40); left > 0; left--) {
      List<Object> key = randomKey();
      boolean delete = random.nextInt(3) == 0;
      rows.add(Schema.row(fields(put(key), fixture.definition), delete));
      if (delete) {
        model.remove(key);
      }
    }
    return new Change.Rows(rows);
  }

  private void bulkWrite() {
    StoredTables node = node();
    try (ChangeWriter writer =
        node.writer(Fixture.TABLE, fixture.now().position(), fixture.definition)) {
      for (boolean delete : List.of(true, false)) {
        List<List<Object>> keys =
            Stream.generate(this::randomKey)
                .limit(random.nextInt(3 * keySpace))
                .distinct()
                .toList();
        writer.add(
            fixture.batch(keys.stream().map(key -> fields(put(key), fixture.definition)).toList()),
            delete);
        if (delete) {
          keys.forEach(model::remove);
        }
      }
      fixture.commit(node, writer.finish());
    }
  }

  private void alter() {
    Definition.Table old = fixture.definition;
    List<Definition.TableColumn> columns = new ArrayList<>(old.columns());
    if (columns.size() > 5 && random.nextBoolean()) {
      columns.remove(4 + random.nextInt(columns.size() - 4));
    }
    columns.add(
        Fixture.column(old.nextColumnId(), SqlType.INT8, random.nextBoolean() ? null : 42L));
    fixture.redefine(
        new Definition.Table(
            columns, old.primaryKey(), old.uniqueKeys(), List.of(), old.nextColumnId() + 1));
  }

  private void check(Snapshot snapshot, NavigableMap<List<Object>, Map<Integer, Object>> rows) {
    Function<Map<Integer, Object>, List<Object>> asList =
        row -> Arrays.asList(fields(row, snapshot.definition()));
    long low = (Long) randomKey().getFirst();
    long high = low + random.nextInt(keySpace / 10);
    long since = stamp - random.nextInt(200);
    boolean included = random.nextBoolean();
    Restriction range = new Restriction.Range(1, low, included, high, !included);
    Predicate<Map<Integer, Object>> inRange =
        row ->
            (Long) row.get(2) >= (included ? low : low + 1)
                && (Long) row.get(2) <= (included ? high - 1 : high);
    assertThat(Fixture.scan(snapshot, 3, range))
        .isEqualTo(rows.values().stream().filter(inRange).map(asList).toList());
    assertThat(
            Fixture.scan(
                snapshot,
                1,
                new Restriction.OneOf(1, List.of(low, high + 1)),
                new Restriction.OneOf(0, List.of("", "é"))))
        .isEqualTo(
            Stream.of(low, high + 1)
                .flatMap(first ->
                    Stream.of("", "é").map(second -> rows.get(List.<Object>of(first, second))))
                .filter(Objects::nonNull)
                .map(asList)
                .toList());
    NavigableSet<Long> listed =
        random
            .longs(1L << random.nextInt(11), -30, keySpace)
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    assertThat(
            Fixture.scan(
                snapshot,
                2,
                new Restriction.OneOf(1, List.copyOf(listed)),
                new Restriction.Range(0, "", included, null, false)))
        .isEqualTo(
            rows.values().stream()
                .filter(row -> listed.contains(row.get(2)) && (included || !row.get(1).equals("")))
                .map(asList)
                .toList());
    if (random.nextInt(keySpace / 150) == 0) {
      assertThat(Fixture.scan(snapshot, 2)).isEqualTo(rows.values().stream().map(asList).toList());
      assertThat(
              Fixture.scan(snapshot, 1, new Restriction.Range(3, null, false, since, false))
                  .stream()
                  .filter(row -> (Long) row.get(3) < since)
                  .toList())
          .isEqualTo(
              rows.values().stream().filter(row -> (Long) row.get(4) < since).map(asList).toList());
    }
    List<Object> key = randomKey();
    Row found = snapshot.find(key);
    assertThat(found == null ? null : found.stamp())
        .isEqualTo(rows.containsKey(key) ? rows.get(key).get(Schema.STAMP) : null);
    assertThat(snapshot.findUnique(UNIQUE, List.of(since)) != null)
        .isEqualTo(rows.values().stream().anyMatch(row -> row.get(4).equals(since)));
  }
}
