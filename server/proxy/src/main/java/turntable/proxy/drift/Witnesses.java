package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Values;
import turntable.engineapi.witness.Trial;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/**
 * Makes small tables for a statement from its sources' types and from its own constants, so that
 * rows get through its filters.
 */
final class Witnesses {
  private static final int EXTREME_ROUNDS = 6;

  /** About as many as a type has edge values, so that the row that a key picks meets each. */
  private static final int POINT_ROUNDS = 18;

  private static final int MAX_THRESHOLDS = 2;
  private static final int LIST_ROUNDS = 24;

  /** By the number of scans, so that even a cross join stays small. */
  private static final List<Integer> ROWS_BY_SCANS = List.of(0, 48, 20, 10, 6, 5, 4);

  static final long TIME = 1_730_611_800_000_000L;

  /** What a round's fields are filled with. */
  private enum Fill {
    /** Every edge value, and the statement's own. */
    EDGES,
    /** What the field is compared with, or else so few values that rows tie, group and join. */
    MATCHING,
    /** Values with many digits, for faults in rounding. */
    ARBITRARY,
    /** One value, so that all rows fall in one group. */
    SAME,
    /** Zeros and limits, in tiny tables, because an error hides the other rows. */
    EXTREME
  }

  private interface Dealer {
    @Nullable Object next(int slot, int field);
  }

  private record Hand(Fill fill, int slot, int field) {}

  private record Session(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private final SplittableRandom random;
  private final Session session;
  private final List<Source> sources;
  private final List<@Nullable Object> parameters;
  private final PlanParts parts;
  private final OwnValues own;
  private final List<Long> sought;
  private final Map<SqlType, List<Object>> edges = new HashMap<>();

  /** Values are dealt in turn, not drawn, so that none is missed. */
  private final Map<Hand, Deck> decks = new HashMap<>();

  private final class Deck {
    private final List<@Nullable Object> values;
    private int dealt;

    Deck(List<@Nullable Object> values) {
      this.values = values;
    }

    @Nullable Object next() {
      if (dealt % values.size() == 0) {
        Collections.shuffle(values, random);
      }
      return values.get(dealt++ % values.size());
    }
  }

  private Witnesses(
      BoundStatement statement, @Nullable List<@Nullable Object> given, ZoneId zone, long seed) {
    random = new SplittableRandom(seed);
    session = new Session(zone, TIME, TIME);
    sources = statement.sources();
    parameters = given != null ? given : madeUp(statement.parameters());
    parts = PlanParts.of(statement.program().queries());
    own = new OwnValues(parts, parameters, session);
    sought = own.sought();
  }

  /** {@code parameters} are a client's; with none, they are made up too. */
  static Trial of(
      BoundStatement statement,
      @Nullable List<@Nullable Object> parameters,
      ZoneId zone,
      long seed) {
    return new Witnesses(statement, parameters, zone, seed).trial();
  }

  /**
   * Tables of one row, which leave no choice among rows and no other row to fail. The first has
   * just the values that the statement looks for.
   */
  static Trial ofSingleRows(
      BoundStatement statement,
      @Nullable List<@Nullable Object> parameters,
      ZoneId zone,
      long seed) {
    Witnesses witnesses = new Witnesses(statement, parameters, zone, seed);
    return new Trial(
        IntStream.rangeClosed(0, POINT_ROUNDS)
            .mapToObj(i -> witnesses.round(i == 0 ? Fill.SAME : Fill.EDGES, 1))
            .toList(),
        zone.getId(),
        TIME);
  }

  /** Rising numbers make a range that holds rows, whichever parameters are its ends. */
  private List<@Nullable Object> madeUp(List<SqlType> types) {
    List<@Nullable Object> values = new ArrayList<>();
    for (SqlType type : types) {
      values.add(
          EdgeValues.isInteger(type)
              ? Long.valueOf(1 + 50L * (values.size() % 50))
              : pick(edges(type)));
    }
    return values;
  }

  private Trial trial() {
    int scans = (int) parts.nodes().stream().filter(node -> node instanceof Plan.Scan).count();
    int rows = scans < ROWS_BY_SCANS.size() ? ROWS_BY_SCANS.get(scans) : 2;
    List<Trial.Round> rounds =
        new ArrayList<>(
            List.of(round(Fill.EDGES, scans == 1 ? Math.max(rows, own.reach() + 2) : rows)));
    if (scans > 0) {
      rounds.addAll(
          List.of(
              round(Fill.EDGES, rows),
              round(Fill.MATCHING, rows),
              round(Fill.ARBITRARY, rows),
              round(Fill.EDGES, 0)));
      own.thresholds().stream()
          .filter(count -> scans == 1 || count <= rows)
          .limit(MAX_THRESHOLDS)
          .forEach(count -> rounds.add(round(Fill.SAME, count)));
      int points = sought.isEmpty() ? 0 : POINT_ROUNDS;
      Stream.generate(() -> round(Fill.EDGES, 1)).limit(points).forEach(rounds::add);
      Stream.generate(() -> round(Fill.EXTREME, 2)).limit(EXTREME_ROUNDS).forEach(rounds::add);
      Set<Integer> listed = OrderedLists.columns(parts);
      for (int i = 0; i < LIST_ROUNDS && !listed.isEmpty(); i++) {
        rounds.add(listRound(listed, Math.min(rows, 3 + i % 3), i));
      }
    }
    return new Trial(rounds, session.timeZone().getId(), TIME);
  }

  /**
   * A list shows its order only in a group of several rows without ties. So what it reads varies,
   * and other fields hold one value. Later rounds swap some fields' parts, to reach further sort
   * keys and columns that could not be traced.
   */
  private Trial.Round listRound(Set<Integer> listed, int rows, int number) {
    Map<Hand, Deck> chosen = new HashMap<>();
    return round(
        (slot, field) ->
            chosen
                .computeIfAbsent(
                    new Hand(Fill.MATCHING, slot, field), hand -> listDeck(hand, listed, number))
                .next(),
        rows);
  }

  private Deck listDeck(Hand matching, Set<Integer> listed, int number) {
    int slot = matching.slot();
    int field = matching.field();
    boolean filtered = !own.comparedWith(slot, field).isEmpty();
    boolean read = own.isAmong(slot, field, listed);
    boolean swapped = number >= LIST_ROUNDS / 2 && random.nextInt(3) == 0;
    boolean varies = filtered ? read && number % 2 == 0 : read != swapped;
    List<@Nullable Object> values = new ArrayList<>();
    if (varies) {
      values.addAll(values(new Hand(Fill.EDGES, slot, field)));
    } else {
      values.add(deal(filtered ? matching : new Hand(Fill.SAME, slot, field)));
    }
    return new Deck(values);
  }

  private Trial.Round round(Fill fill, int rows) {
    return round((slot, field) -> deal(new Hand(fill, slot, field)), rows);
  }

  private Trial.Round round(Dealer dealer, int rows) {
    return new Trial.Round(
        Values.encode(parameters),
        IntStream.range(0, sources.size())
            .mapToObj(
                slot -> Values.encodeRows(rows(slot, dealer, rows).iterator(), Integer.MAX_VALUE))
            .toList());
  }

  private Collection<@Nullable Object[]> rows(int slot, Dealer dealer, int count) {
    Source source = sources.get(slot);
    Comparator<@Nullable Object[]> order = (_, _) -> 0;
    for (int field : source.key()) {
      TypeCodec codec = Types.codec(source.types().get(field));
      order =
          order.thenComparing((left, right) ->
              codec.compare(requireNonNull(left[field]), requireNonNull(right[field])));
    }
    Collection<@Nullable Object[]> rows =
        source.key().isEmpty() ? new ArrayList<>() : new TreeSet<>(order);
    for (int number = 0; rows.size() < count && number < 3 * count; number++) {
      @Nullable Object[] row = new Object[source.types().size()];
      for (int field = 0; field < row.length; field++) {
        if (!source.key().contains(field)) {
          row[field] = dealer.next(slot, field);
        }
      }
      // A row whose key is taken gets another, or an integer key would allow only a dozen rows.
      if (!add(rows, row, slot, number, false)) {
        add(rows, row, slot, number, true);
      }
    }
    return rows;
  }

  private boolean add(
      Collection<@Nullable Object[]> rows,
      @Nullable Object[] row,
      int slot,
      int number,
      boolean anyKey) {
    Source source = sources.get(slot);
    for (int field : source.key()) {
      row[field] =
          anyKey && field == source.key().getLast()
              ? arbitrary(source.types().get(field))
              : key(slot, field, number);
    }
    return source.key().stream().allMatch(field -> row[field] != null) && rows.add(row);
  }

  /**
   * Keys take the statement's own values first, then runs just above them, and values that other
   * columns have, for joins.
   */
  private @Nullable Object key(int slot, int field, int number) {
    SqlType type = typeOf(slot, field);
    List<String> compared = number == 0 ? own.comparedWith(slot, field) : List.of();
    if (!compared.isEmpty()) {
      return pick(parse(type, compared.subList(0, 1)));
    }
    if (!EdgeValues.isInteger(type) || sought.isEmpty() || (number > 1 && number % 3 == 0)) {
      return deal(new Hand(Fill.EDGES, slot, field));
    }
    long start = sought.get(number % 2 == 0 ? 0 : random.nextInt(sought.size()));
    return pick(parse(type, List.of(String.valueOf(start + number / 2))));
  }

  private SqlType typeOf(int slot, int field) {
    return sources.get(slot).types().get(field);
  }

  private @Nullable Object deal(Hand hand) {
    return hand.fill() == Fill.ARBITRARY
        ? arbitrary(typeOf(hand.slot(), hand.field()))
        : decks.computeIfAbsent(hand, _ -> new Deck(values(hand))).next();
  }

  private List<@Nullable Object> values(Hand hand) {
    SqlType type = typeOf(hand.slot(), hand.field());
    List<@Nullable Object> values = new ArrayList<>();
    if (hand.fill() == Fill.EDGES) {
      values.addAll(parse(type, own.like(type)));
      values.addAll(edges(type));
    } else if (hand.fill() == Fill.EXTREME) {
      List<Object> limits = parse(type, EdgeValues.extreme(type.kind()));
      values.addAll(limits);
      limits.forEach(_ -> values.add(pick(edges(type))));
    } else {
      values.addAll(parse(type, own.comparedWith(hand.slot(), hand.field())));
      if (values.isEmpty()) {
        values.addAll(edges(type).stream().limit(2).toList());
      }
    }
    values.addAll(Collections.nCopies(1 + values.size() / 8, null));
    return hand.fill() == Fill.SAME ? values.subList(0, 1) : values;
  }

  private List<Object> edges(SqlType type) {
    return edges.computeIfAbsent(type, _ -> parse(type, EdgeValues.ordinary(type)));
  }

  private @Nullable Object arbitrary(SqlType type) {
    List<Object> value = parse(type, EdgeValues.arbitrary(type.kind(), random).stream().toList());
    return pick(value.isEmpty() ? edges(type) : value);
  }

  /** Leaves out what the type's modifier does not allow. */
  private List<Object> parse(SqlType type, List<String> texts) {
    List<Object> values = new ArrayList<>();
    for (String text : texts) {
      try {
        Object value = Types.codec(type.element()).fromText(text, session);
        values.add(type.array() ? List.of(value) : value);
      } catch (SqlException _) {
        // Too long or too large for this column.
      }
    }
    return values;
  }

  private @Nullable Object pick(List<Object> values) {
    return values.isEmpty() ? null : values.get(random.nextInt(values.size()));
  }

  /** A round's inputs, for a person to replay. */
  static String describe(Trial trial, Trial.Round round, List<Source> sources) {
    Session session = new Session(ZoneId.of(trial.zone()), TIME, TIME);
    StringJoiner text = new StringJoiner("\n");
    for (int slot = 0; slot < sources.size(); slot++) {
      Source source = sources.get(slot);
      text.add("t" + slot + " (" + String.join(", ", source.names()) + ") VALUES");
      text.add(
          Values.decodeRows(round.slots().get(slot)).stream()
              .map(row -> "  (" + literals(Arrays.asList(row), source.types(), session) + ")")
              .collect(Collectors.joining(",\n")));
    }
    return text.toString();
  }

  static String literals(List<@Nullable Object> values, List<SqlType> types, ZoneId zone) {
    return literals(values, types, new Session(zone, TIME, TIME));
  }

  private static String literals(
      List<@Nullable Object> values, List<SqlType> types, Session session) {
    StringJoiner text = new StringJoiner(", ");
    for (int i = 0; i < values.size(); i++) {
      Object value = values.get(i);
      text.add(
          value == null
              ? "NULL"
              : "'" + Types.codec(types.get(i)).toText(value, session).replace("'", "''") + "'");
    }
    return text.toString();
  }
}
