package turntable.bench.data;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table and the formulas for its rows, each given in SQL and in Java.
 *
 * @param number counted from one, largest table first
 * @param refs references point to ids 1 to {@code refs}, which every table has
 */
public record LedgerTable(
    String schema, int number, long rows, long salt, long refs, boolean indexed) implements Table {
  public static final int ROWS_PER_CUSTOMER = 8;
  public static final long NULL = Long.MAX_VALUE;

  /** In sort order. */
  public static final List<String> STATUSES =
      List.of("failed", "held", "paid", "pending", "refunded");

  private static final int MODULUS = 1_000_003;

  /** Multiplying by the first, modulo the prime second, scatters ids and keeps them distinct. */
  private static final long SCATTER = 2_654_435_761L;

  private static final long SCATTER_PRIME = 4_294_967_311L;
  private static final long DAY = 86_400;

  /** Tables start shortly before a clock change in New York or London. */
  private static final long[] STARTS =
      Stream.of("2024-03-10", "2024-03-31", "2024-10-27", "2024-11-03")
          .mapToLong(day -> Instant.parse(day + "T00:00:00Z").getEpochSecond() - DAY / 4)
          .toArray();

  public Layout layout() {
    return new Layout(number % Layout.COUNT, indexed);
  }

  @Override
  public String name() {
    return layout().name() + "_" + number;
  }

  public String qualifiedName() {
    return schema + "." + name();
  }

  public Row row(long id) {
    long linear = (id * 7919 + salt) % MODULUS;
    return new Row((int) ((linear * linear + id) % MODULUS));
  }

  /** The noise of so many rows in a row. It is quadratic in the id, so two additions give each. */
  public void noises(long first, int[] into, int count) {
    int noise = row(first).noise;
    int step = Math.floorMod(row(first + 1).noise - noise, MODULUS);
    int growth = Math.floorMod(row(first + 2).noise - noise - 2 * step, MODULUS);
    for (int i = 0; i < count; i++) {
      into[i] = noise;
      noise = plus(noise, step);
      step = plus(step, growth);
    }
  }

  private static int plus(int one, int other) {
    int excess = one + other - MODULUS;
    return excess + ((excess >> 31) & MODULUS);
  }

  /** The columns that follow from one number, which scatters the ids. */
  public record Row(int noise) {
    /** Rows whose noise differs by a multiple of these have the same value. */
    public static final int CENTS_PERIOD = 99_991;

    public static final int UNPRICED_PERIOD = 7;
    public static final int QTY_PERIOD = 11 * 29;
    public static final int STATUS_PERIOD = 13 * 5;

    public long cents() {
      return noise % CENTS_PERIOD - 5_000L;
    }

    /** In ten-thousandths, or NULL. */
    public long fee() {
      return noise % UNPRICED_PERIOD == 0 ? NULL : feeIfPriced();
    }

    public long feeIfPriced() {
      return noise % 49_999;
    }

    public long qty() {
      return noise % 11 == 0 ? NULL : noise % 29 - 8;
    }

    /** An index into STATUSES, or NULL. */
    public long status() {
      return noise % 13 == 0 ? NULL : noise % 5;
    }

    /** If it is one of the loaded rows. */
    public long openingBalance() {
      return noise % 10_007;
    }
  }

  public long ref(Row row) {
    return row.noise % (int) refs + 1L;
  }

  public long bookedAt(long id) {
    return start() + id * 60;
  }

  public long openingBalance(long id) {
    return id <= rows ? row(id).openingBalance() : 0;
  }

  private long start() {
    return STARTS[(int) (salt % STARTS.length)];
  }

  public @Nullable Object value(Field field, long id) {
    Row row = row(id);
    return switch (field) {
      case ID -> id;
      case REF -> ref(row);
      case AMOUNT -> BigDecimal.valueOf(row.cents(), 2);
      case FEE -> row.fee() == NULL ? null : BigDecimal.valueOf(row.fee(), 4);
      case QTY -> row.qty() == NULL ? null : Long.valueOf(row.qty());
      case STATUS -> row.status() == NULL ? null : STATUSES.get((int) row.status());
      case BOOKED_AT -> Instant.ofEpochSecond(bookedAt(id)).atOffset(ZoneOffset.UTC);
      case MEMO -> "order " + row.noise % 997;
      case RISK -> (row.noise % 1_024) / 1_024.0;
      case SETTLED -> row.noise % 3 == 0;
      case DUE_ON -> LocalDate.of(2024, 1, 1).plusDays(row.noise % 366);
      case BATCH -> id / 500;
      case TOKEN -> "key-" + id * SCATTER % SCATTER_PRIME;
      case CUSTOMER -> (id - 1) / ROWS_PER_CUSTOMER * SCATTER % SCATTER_PRIME;
    };
  }

  private String formula(Field field) {
    return switch (field) {
      case ID -> "id";
      case REF -> "n % " + refs + " + 1";
      case AMOUNT -> "(n % 99991 - 5000) * 0.01";
      case FEE -> "CASE WHEN n % 7 <> 0 THEN (n % 49999) * 0.0001 END";
      case QTY -> "CASE WHEN n % 11 <> 0 THEN n % 29 - 8 END";
      case STATUS ->
          IntStream.range(0, STATUSES.size())
              .mapToObj(i -> " WHEN n % 5 = " + i + " THEN '" + STATUSES.get(i) + "'")
              .collect(Collectors.joining("", "CASE WHEN n % 13 = 0 THEN NULL", " END"));
      case BOOKED_AT ->
          "timestamptz '" + Instant.ofEpochSecond(start()) + "' + id * interval '1 minute'";
      case MEMO -> "'order ' || n % 997";
      case RISK -> "(n % 1024)::float8 / 1024";
      case SETTLED -> "n % 3 = 0";
      case DUE_ON -> "date '2024-01-01' + (n % 366)::integer";
      case BATCH -> "id / 500";
      case TOKEN -> "'key-' || id * " + SCATTER + " % " + SCATTER_PRIME;
      case CUSTOMER -> "(id - 1) / " + ROWS_PER_CUSTOMER + " * " + SCATTER + " % " + SCATTER_PRIME;
    };
  }

  String createStatement() {
    String fixed =
        layout().fields().stream()
            .map(field -> field.column() + " " + layout().type(field))
            .collect(Collectors.joining(", "));
    return "CREATE TABLE "
        + qualifiedName()
        + " ("
        + fixed
        + ", balance bigint NOT NULL, rev integer NOT NULL, swept integer NOT NULL, PRIMARY KEY (id))";
  }

  List<String> indexStatements() {
    return indexed
        ? List.of(
            "CREATE UNIQUE INDEX ON " + qualifiedName() + " (token)",
            "CREATE INDEX ON " + qualifiedName() + " (customer, booked_at)")
        : List.of();
  }

  String fillStatement() {
    return "INSERT INTO %s SELECT %s, n %% 10007, 0, 0 FROM (SELECT id, (l * l + id) %% %d AS n FROM (SELECT id, (id * 7919 + %d) %% %d AS l FROM generate_series(1::bigint, %d) AS id) a) b"
        .formatted(
            qualifiedName(),
            layout().fields().stream().map(this::formula).collect(Collectors.joining(", ")),
            MODULUS,
            salt,
            MODULUS,
            rows);
  }
}
