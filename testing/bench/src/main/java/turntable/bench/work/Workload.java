package turntable.bench.work;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.check.Effect;
import turntable.bench.data.Field;
import turntable.bench.data.Layout;
import turntable.bench.data.LedgerTable;
import turntable.bench.payment.Payments;
import turntable.bench.work.ShortWrite.Step;

/** Draws the next operation. Used by one thread. */
public final class Workload {
  /** What the clients do. */
  public enum Mix {
    /**
     * 55% short reads, 30% dashboards, 12% short writes and 3% catalog queries, beside two long
     * jobs.
     */
    LEDGERLINE,
    /** The same, but a third of the short reads and keyed updates go by an indexed column. */
    INDEXED,
    /** Single-row inserts into one table; one statement in ten reads it. */
    ONE_TABLE,
    /**
     * Ledgerline with an update in place of each transfer, to show what binds besides busy rows.
     */
    NO_TRANSFERS,
    /** Updates of one row. */
    HOT_ROW,
    /** Updates and reads of the largest table in equal shares, with both long jobs on it. */
    LONG_JOBS,
    /**
     * Ledgerline's busiest day. Half of the short reads are in a transaction, four transfers in
     * five come in one piece, and there is one payment more for every 100 statements.
     */
    PEAK_DAY,
    /** The peak day's payments alone. */
    PAYMENTS;

    public boolean hasPayments() {
      return this == PEAK_DAY || this == PAYMENTS;
    }
  }

  private static final int READ_PERCENT = 55;
  private static final int DASHBOARD_PERCENT = 30;
  private static final int DASHBOARDS_PER_LAYOUT = 24;
  private static final long DASHBOARD_FEWEST_ROWS = 1_000;
  private static final long DASHBOARD_MOST_ROWS = 100_000;
  private static final int STATEMENTS_PER_PAYMENT = 100;
  private static final int SWEPT_TABLE = 20;

  /** A payment costs its generator about as much as five statements. */
  private static final int PAYMENTS_WORK_PERCENT = 5;

  private final Mix mix;
  private final List<Books> bySize;
  private final List<Books> byPopularity;
  private final List<Books> largeByPopularity;
  private final List<Dashboard.Shape> shapes;
  private final Random random;
  private final Set<Books> own;
  private final @Nullable PaymentDraws payments;

  /** {@code payments} is null if the mix has none, or another generator sends them. */
  public Workload(
      Mix mix, List<Books> bySize, long seed, Share share, @Nullable Payments payments) {
    if (share.of() > 1
        && (!Set.of(Mix.LEDGERLINE, Mix.INDEXED, Mix.NO_TRANSFERS, Mix.PEAK_DAY).contains(mix)
            || bySize.size() < 100 * share.of())) {
      throw new IllegalArgumentException(
          "--share needs the ledgerline or peak_day mix, and 100 tables for each share");
    }
    this.mix = mix;
    this.bySize = bySize;
    random = new Random(seed);
    this.payments = payments == null ? null : new PaymentDraws(payments, random);
    byPopularity = new ArrayList<>(bySize);
    Collections.shuffle(byPopularity, random);
    long large = Math.min(DASHBOARD_FEWEST_ROWS, bySize.getFirst().table().rows());
    largeByPopularity =
        byPopularity.stream().filter(books -> books.table().rows() >= large).toList();
    shapes =
        IntStream.range(0, Layout.COUNT * DASHBOARDS_PER_LAYOUT)
            .mapToObj(i -> Dashboard.Shape.random(random, i % 4 == 0))
            .toList();
    Map<Books, Double> percents = new HashMap<>();
    Zipf.spread(100 - DASHBOARD_PERCENT, byPopularity, percents);
    Zipf.spread(DASHBOARD_PERCENT, largeByPopularity, percents);
    own =
        new HashSet<>(
            share.take(
                byPopularity,
                books -> percents.getOrDefault(books, 0.0),
                mix.hasPayments() ? PAYMENTS_WORK_PERCENT : 0));
    if (share.of() > 1) {
      random.setSeed(seed + share.number());
    }
  }

  /** Whether this generator sends the table's statements. */
  public boolean owns(Books table) {
    return own.contains(table);
  }

  public List<Operation> jobs(int seconds) {
    Books swept = bySize.get(mix == Mix.LONG_JOBS ? 0 : Math.min(SWEPT_TABLE, bySize.size()) - 1);
    return seconds > 0
            && Set.of(Mix.LEDGERLINE, Mix.INDEXED, Mix.LONG_JOBS, Mix.PEAK_DAY).contains(mix)
        ? Stream.<Operation>of(
                new LongJobs.Report(bySize.getFirst(), seconds), new LongJobs.Sweep(swept, seconds))
            .filter(job -> owns(bySize.get(job.table().number() - 1)))
            .toList()
        : List.of();
  }

  /** The peak day's payments come on top of its rate of statements. */
  public double arrivalsPerStatement() {
    return mix == Mix.PEAK_DAY ? 1 + 1.0 / STATEMENTS_PER_PAYMENT : 1;
  }

  /** Null if the statement falls to another generator. */
  public @Nullable Operation next() {
    int percent = random.nextInt(100);
    Books one = byPopularity.getFirst();
    Books largest = bySize.getFirst();
    return switch (mix) {
      case LEDGERLINE, INDEXED, NO_TRANSFERS -> ledgerline(percent);
      case PEAK_DAY ->
          random.nextInt(STATEMENTS_PER_PAYMENT + 1) == 0 ? payment() : ledgerline(percent);
      case PAYMENTS -> payment();
      case ONE_TABLE ->
          percent < 10
              ? read(one)
              : new ShortWrite(List.of(Step.insert(one, one.newId(), amount())));
      case LONG_JOBS ->
          percent < 50
              ? read(largest)
              : new ShortWrite(
                  List.of(Step.update(largest, Zipf.id(random, largest.table()), amount())));
      case HOT_ROW -> new ShortWrite(List.of(Step.update(one, 1, amount())));
    };
  }

  private @Nullable Operation payment() {
    return payments == null ? null : payments.next();
  }

  private @Nullable Operation ledgerline(int percent) {
    boolean dashboard = percent >= READ_PERCENT && percent < READ_PERCENT + DASHBOARD_PERCENT;
    Books books = popular(dashboard ? largeByPopularity : byPopularity);
    if (!owns(books)) {
      return null;
    }
    return percent < READ_PERCENT
        ? read(books)
        : dashboard ? dashboard(books) : percent < 97 ? write(books) : catalogQuery(books);
  }

  private Books popular(List<Books> tables) {
    return tables.get((int) Zipf.rank(random, tables.size()) - 1);
  }

  private long amount() {
    return random.nextLong(1, 1_000);
  }

  /** One read in ten aims at the newest rows, which inserts and deletes are changing. */
  private Operation read(Books books) {
    long rows = random.nextInt(5) == 0 ? random.nextLong(2, 101) : 1;
    long first =
        random.nextInt(10) == 0
            ? Math.max(1, books.lastId() - rows + 1)
            : Zipf.id(random, books.table());
    boolean inTransaction = mix == Mix.PEAK_DAY && random.nextBoolean();
    if (!byIndex()) {
      return new RowRead(books, Field.ID, first, first + rows - 1, inTransaction);
    }
    if (rows == 1) {
      return new RowRead(books, Field.TOKEN, first, first, inTransaction);
    }
    long customersFirst = first - (first - 1) % LedgerTable.ROWS_PER_CUSTOMER;
    return new RowRead(
        books,
        Field.CUSTOMER,
        customersFirst,
        customersFirst + LedgerTable.ROWS_PER_CUSTOMER - 1,
        inTransaction);
  }

  private boolean byIndex() {
    return mix == Mix.INDEXED && random.nextInt(3) == 0;
  }

  /**
   * A row of another generator's table is locked and written like any other, but keeps its values,
   * since that generator could not know of a change.
   */
  private Step update(Books books, long id, long amount) {
    return Step.update(
        books,
        byIndex() ? Field.TOKEN : Field.ID,
        id,
        owns(books) ? new Effect(0, 1, amount) : Effect.NONE);
  }

  private Operation dashboard(Books books) {
    LedgerTable table = books.table();
    double most = Math.min(DASHBOARD_MOST_ROWS, table.rows());
    double fewest = Math.min(DASHBOARD_FEWEST_ROWS, most);
    long rows = (long) (fewest * Math.pow(most / fewest, random.nextDouble()));
    long first = Math.min(Zipf.id(random, table), table.rows() - rows + 1);
    LedgerTable joined = bySize.get((table.number() - 1 + Layout.COUNT) % bySize.size()).table();
    return new Dashboard(
        books,
        joined,
        shapes.get(
            table.layout().number() * DASHBOARDS_PER_LAYOUT
                + random.nextInt(DASHBOARDS_PER_LAYOUT)),
        first,
        first + rows - 1);
  }

  private Operation write(Books books) {
    long id = Zipf.id(random, books.table());
    int tenth = random.nextInt(10);
    if (tenth < 2) {
      return mix == Mix.NO_TRANSFERS
          ? new ShortWrite(List.of(update(books, id, amount())))
          : transfer(books, id);
    }
    Books.Write inserted = tenth == 2 ? books.takeDeletable() : null;
    return new ShortWrite(
        List.of(
            inserted != null
                ? Step.delete(books, inserted)
                : tenth < 5
                    ? Step.insert(books, books.newId(), amount())
                    : tenth < 7
                        ? Step.upsert(books, random.nextBoolean() ? id : books.newId(), amount())
                        : update(books, id, amount())));
  }

  /** Takes its two rows in table order, as careful applications do to avoid deadlocks. */
  private Operation transfer(Books from, long id) {
    Books to = popular(byPopularity);
    while (to.equals(from)) {
      to = popular(byPopularity);
    }
    long amount = amount();
    return new ShortWrite(
        Stream.of(update(from, id, -amount), update(to, Zipf.id(random, to.table()), amount))
            .sorted(Comparator.comparingInt(step -> step.books().table().number()))
            .toList(),
        mix == Mix.PEAK_DAY && random.nextInt(5) > 0);
  }

  private Operation catalogQuery(Books books) {
    return new CatalogQuery(
        books.table(),
        CatalogQuery.Question.values()[random.nextInt(CatalogQuery.Question.values().length)]);
  }
}
