package turntable.control.migration;

import static turntable.controlapi.Plural.count;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.control.entries.EntryCache;
import turntable.control.shapes.SlowShapes;
import turntable.control.shapes.Survey;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.DriftReport;
import turntable.controlapi.EngineTraffic;
import turntable.controlapi.Flip;
import turntable.controlapi.Migration;
import turntable.controlapi.Migration.State;
import turntable.controlapi.Pace;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Slowdown;
import turntable.controlapi.TablePattern;
import turntable.controlapi.TrafficWindow;
import turntable.controlapi.Wave;
import turntable.net.Deadline;
import turntable.net.Transport;

/**
 * Runs the newest migration. What is left to move is always worked out from the catalog's routes,
 * and every step is tied to the migration's record by compare-and-swap, so any step may be repeated
 * and a pause takes hold at the next wave.
 */
public final class Migrator {
  private static final Logger LOG = LoggerFactory.getLogger(Migrator.class);
  private static final TablePattern ALL = new TablePattern("*");

  /** After a rehearsal, so that B's writers warm up and harm shows before most tables have gone. */
  private static final Duration BETWEEN_WAVES = Duration.ofSeconds(1);

  /** A way back is wanted in a hurry, so it gives way to clients only for this long. */
  private static final Duration PATIENCE_ON_THE_WAY_BACK = Duration.ofSeconds(30);

  /** In a larger move, only tables that are written together count as busy. */
  private static final int FEW_TABLES = 25;

  /** A node that was only paused is back in the fleet by then. */
  private static final Duration RETURN_OF_A_NODE = Duration.ofSeconds(5);

  private final Catalog catalog;
  private final EntryCache entries;
  private final RecordWriter writer;
  private final Warmer warmer;
  private final TrafficWindow traffic;
  private final SlowShapes slow;
  private final WarmUpPhase stage;
  private final Function<Set<Long>, Survey> surveyor;

  /** The slow shapes for which that migration has paused. Resuming it accepts them. */
  private final Set<Long> accepted = new HashSet<>();

  private long acceptedIn;

  public Migrator(
      Catalog catalog,
      EntryCache entries,
      RecordWriter writer,
      Warmer warmer,
      TrafficWindow traffic,
      SlowShapes slow,
      WarmUpPhase stage,
      Function<Set<Long>, Survey> surveyor) {
    this.catalog = catalog;
    this.entries = entries;
    this.writer = writer;
    this.warmer = warmer;
    this.traffic = traffic;
    this.slow = slow;
    this.stage = stage;
    this.surveyor = surveyor;
  }

  public void runIfAsked() {
    long position = entries.refresh();
    Migration.newest(entries.records())
        .filter(entry -> Migration.TYPE.read(entry).state() == State.RUNNING)
        .ifPresent(entry -> {
          try {
            run(Migration.TYPE.read(entry), entry.definedAt(), position);
          } finally {
            stage.end();
          }
        });
  }

  /** {@code startedAt} is the log position at which it was started, resumed or last advanced. */
  private void run(Migration migration, long startedAt, long position) {
    Engine to = migration.to();
    List<Long> named = tablesOf(migration);
    Map<Long, Engine> owners = entries.owners(named);
    List<Long> chosen = named.stream().filter(owners::containsKey).toList();
    List<Long> elsewhere = chosen.stream().filter(table -> owners.get(table) != to).toList();
    long movedBefore = (long) chosen.size() - elsewhere.size();
    if (!update(
            migration,
            current -> current.at(movedBefore, chosen.size(), System.currentTimeMillis()))
        || haltedForNoNode(migration)) {
      return;
    }
    Survey survey = to == Engine.B ? surveyor.apply(Set.copyOf(elsewhere)) : Survey.EMPTY;
    Set<Long> held = survey.held();
    boolean rehearses = to == Engine.B && stage.isNeededFor(elsewhere.size());
    List<List<Long>> waves =
        Waves.plan(
            elsewhere.stream().filter(table -> !held.contains(table)).toList(),
            Stream.concat(
                    Waves.writtenTogether(entries.objects().values(), catalog.fleet()),
                    survey.usedTogether().stream())
                .toList(),
            rehearses ? Waves.largestForColdEngine(elsewhere.size()) : Waves.LARGEST);
    int nodes =
        catalog
            .fleet()
            .withRole(to == Engine.B ? Member.Role.ENGINE_B : Member.Role.ENGINE_A)
            .size();
    Pace pace = new Pace(traffic);
    Preloading preloading =
        new Preloading(entries, warmer, pace, waves.stream().flatMap(List::stream).toList(), nodes);
    long rehearsed =
        rehearses
            ? stage.rehearse(
                nodes,
                pace,
                preloading,
                lead -> announceWarmUp(migration, lead),
                () -> whileRunning(migration, UnaryOperator.identity()).isPresent())
            : 0;
    String checked =
        to == Engine.B
            ? count(survey.shapes(), "known shape")
                + " checked; "
                + count(rehearsed, "statement")
                + " tried on B; "
                + count(held.size(), "table")
                + " held back"
            : "engine A runs every statement";
    String evidence =
        migration.undoes() == 0 ? checked : checked + "; undo of migration " + migration.undoes();
    EngineTraffic before = traffic.recent().a();
    Fleet fleet = catalog.fleet();
    Set<Long> grouped =
        fleet.homes().keySet().stream()
            .flatMap(table -> Stream.of(table, fleet.homeOf(table)))
            .collect(Collectors.toSet());
    long moved = movedBefore;
    Set<Long> moving =
        to == Engine.B
            ? waves.stream().flatMap(List::stream).collect(Collectors.toSet())
            : Set.of();
    Deadline patience = Deadline.after(PATIENCE_ON_THE_WAY_BACK);
    for (List<Long> wave : waves) {
      if (to == Engine.B) {
        pace.awaitCalm();
        preloading.load(wave);
      } else if (moved - movedBefore >= Waves.LARGEST && !patience.passed()) {
        pace.awaitCalm();
      }
      preloading.catchUp(
          wave.stream()
              .filter(table -> elsewhere.size() <= FEW_TABLES || grouped.contains(table))
              .toList(),
          to);
      if (haltedForHarm(migration, before, startedAt)
          || pausedForSlowShape(migration, moving)
          || haltedForNoNode(migration)
          || !flip(migration, wave, moved, chosen.size(), evidence, position)) {
        return;
      }
      moved += wave.size();
      if (rehearses) {
        preloading.loadAheadFor(BETWEEN_WAVES);
      } else if (to == Engine.B || !patience.passed()) {
        LockSupport.parkNanos(
            Waves.restAfter(wave.size(), pace.rate() / Math.max(1, nodes)).toNanos());
      }
    }
    if (!haltedForHarm(migration, before, startedAt) && !haltedForNoNode(migration)) {
      bringOwnTables(migration);
      String idle =
          elsewhere.isEmpty() && movedBy(migration.id()).findAny().isEmpty()
              ? "No table had to move. "
              : "";
      String note =
          (idle + leftByUndo(migration) + (to == Engine.B ? verdictOnEngineA(held.size()) : ""))
              .strip();
      // Tables may have been dropped, or moved back by a write, since their waves.
      Collection<Engine> now = entries.owners(chosen).values();
      update(
          migration,
          current ->
              current
                  .at(Collections.frequency(now, to), now.size(), System.currentTimeMillis())
                  .in(State.DONE, System.currentTimeMillis(), note));
    }
  }

  private boolean haltedForNoNode(Migration migration) {
    for (Deadline limit = Deadline.after(RETURN_OF_A_NODE);
        Transport.await(catalog.currentFleet(EntryCache.deadline())).writer(migration.to(), 0)
            == null;
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos())) {
      if (limit.passed()) {
        end(migration, State.HALTED, "no engine " + migration.to() + " node is running");
        return true;
      }
    }
    return false;
  }

  /** An undo moves only what its migration did, which may not be all that the pattern names. */
  private String leftByUndo(Migration migration) {
    if (migration.undoes() == 0) {
      return "";
    }
    Engine other = migration.to() == Engine.A ? Engine.B : Engine.A;
    int left =
        Collections.frequency(
            entries.owners(entries.tables(new TablePattern(migration.pattern()))).values(), other);
    return left == 0
        ? ""
        : "Engine %s keeps %s of %s that migration %d did not move. "
            .formatted(other, count(left, "table"), migration.pattern(), migration.undoes());
  }

  private void announceWarmUp(Migration migration, Duration lead) {
    String note = "Engine B is warming up, for at most " + lead.toSeconds() + " s.";
    update(migration, current -> current.in(State.RUNNING, System.currentTimeMillis(), note));
  }

  /** They follow most tables, so that no lock is lost when the other engine is stopped. */
  private void bringOwnTables(Migration migration) {
    Engine to = migration.to();
    Collection<Engine> owners = entries.owners(entries.tables(ALL)).values();
    long[] own = entries.ownTables().stream().mapToLong(id -> id).toArray();
    if (own.length > 0 && 2 * Collections.frequency(owners, to) >= owners.size()) {
      whileRunning(migration, UnaryOperator.identity())
          .ifPresent(step -> writer.flip(own, to, false, step));
    }
  }

  private List<Long> tablesOf(Migration migration) {
    return migration.undoes() == 0
        ? entries.tables(new TablePattern(migration.pattern()))
        : movedBy(migration.undoes()).toList();
  }

  private Stream<Wave> wavesOf(long migration) {
    return Wave.TYPE.readAll(entries.records()).stream()
        .filter(wave -> wave.migration() == migration);
  }

  private Stream<Long> movedBy(long migration) {
    return wavesOf(migration)
        .flatMapToLong(wave -> Arrays.stream(wave.tableIds()))
        .distinct()
        .boxed();
  }

  /**
   * The wave's record goes with its flip. It then gives up the tables that someone else sent the
   * same way after {@code position}.
   */
  private boolean flip(
      Migration migration,
      List<Long> tables,
      long moved,
      long total,
      String evidence,
      long position) {
    long[] ids =
        entries.owners(tables).entrySet().stream()
            .filter(owner -> owner.getValue() != migration.to())
            .mapToLong(Map.Entry::getKey)
            .sorted()
            .toArray();
    UnaryOperator<Migration> progress =
        current ->
            current
                .at(moved + tables.size(), total, System.currentTimeMillis())
                .in(State.RUNNING, System.currentTimeMillis(), "");
    if (ids.length == 0) {
      return update(migration, progress);
    }
    EntryChange wave = record(migration, migration.to(), ids, evidence);
    if (whileRunning(migration, progress)
        .filter(step -> writer.flip(ids, migration.to(), false, step, wave))
        .isEmpty()) {
      return false;
    }
    entries.refresh();
    Map<Long, Engine> others = flipsAfter(position);
    lastWave(migration)
        .ifPresent(made -> keepOnly(made, table -> others.get(table) != migration.to()));
    return true;
  }

  /** For each table that was flipped outside a migration since then, where it last went. */
  private Map<Long, Engine> flipsAfter(long position) {
    Map<Long, Engine> last = new HashMap<>();
    Flip.TYPE
        .readAll(
            entries
                .records()
                .filter(entry -> entry.definedAt() > position)
                .sorted(Comparator.comparingLong(Entry::definedAt)))
        .forEach(
            flip -> Arrays.stream(flip.tableIds()).forEach(table -> last.put(table, flip.to())));
    return last;
  }

  private Optional<Entry> lastWave(Migration migration) {
    return entries
        .records()
        .filter(Wave.TYPE::holds)
        .max(Comparator.comparingLong(Entry::definedAt))
        .filter(wave -> Wave.TYPE.read(wave).migration() == migration.id());
  }

  private void keepOnly(Entry entry, LongPredicate flipped) {
    Wave wave = Wave.TYPE.read(entry);
    long[] kept = Arrays.stream(wave.tableIds()).filter(flipped).toArray();
    if (kept.length < wave.tableIds().length) {
      writer.commit(Wave.TYPE.replace(entry, wave.with(kept, wave.names())));
    }
  }

  private EntryChange record(Migration migration, Engine to, long[] tables, String evidence) {
    long id = writer.newId();
    return Wave.TYPE.create(
        String.valueOf(id),
        id,
        new Wave(
            migration.id(),
            to,
            System.currentTimeMillis(),
            tables,
            evidence,
            entries.namesOf(tables)));
  }

  /**
   * Drift moves back the tables that it was found on; errors or a slowdown, every table that this
   * migration moved.
   */
  private boolean haltedForHarm(Migration migration, EngineTraffic before, long sincePosition) {
    if (migration.to() != Engine.B) {
      return false;
    }
    entries.refresh();
    List<DriftReport> drift =
        DriftReport.TYPE.readAll(
            entries.records().filter(report -> report.definedAt() > sincePosition));
    Optional<String> harm =
        drift.isEmpty()
            ? traffic.lastingHarm(before)
            : Optional.of(
                "drift was found: see report " + drift.getFirst().id() + " in turntable.drift");
    if (harm.isEmpty()) {
      return false;
    }
    Set<Long> affected =
        drift.stream()
            .flatMapToLong(report -> Arrays.stream(report.tableIds()))
            .boxed()
            .collect(Collectors.toSet());
    long[] back =
        entries
            .owners(
                movedBy(migration.id())
                    .filter(table -> drift.isEmpty() || affected.contains(table))
                    .toList())
            .entrySet()
            .stream()
            .filter(owner -> owner.getValue() == Engine.B)
            .mapToLong(Map.Entry::getKey)
            .sorted()
            .toArray();
    Map<Long, Engine> now = new HashMap<>(entries.owners(tablesOf(migration)));
    Arrays.stream(back).forEach(table -> now.replace(table, Engine.A));
    String why = harm.get() + "; " + count(back.length, "table") + " went back to engine A";
    LOG.warn("migration {}: {}", migration.id(), why);
    long at = System.currentTimeMillis();
    whileRunning(
            migration,
            current ->
                current
                    .at(Collections.frequency(now.values(), Engine.B), now.size(), at)
                    .in(State.HALTED, at, why))
        .ifPresent(halt -> {
          if (back.length == 0) {
            writer.commit(halt);
          } else {
            writer.flip(
                back,
                Engine.A,
                !drift.isEmpty(),
                halt,
                record(migration, Engine.A, back, harm.get()));
          }
        });
    return true;
  }

  private boolean pausedForSlowShape(Migration migration, Set<Long> tables) {
    if (acceptedIn != migration.id()) {
      accepted.clear();
      acceptedIn = migration.id();
    }
    List<Slowdown> found =
        slow.pastLimit(tables).stream().filter(each -> !accepted.contains(each.shape())).toList();
    if (found.isEmpty()) {
      return false;
    }
    Slowdown worst = found.getFirst();
    String why =
        String.format(
            Locale.ROOT,
            "Engine B is too slow for %s: see turntable.slow_on_b. It takes %.0f ms, against %.1f ms on A, for %s",
            count(found.size(), "busy statement"),
            worst.microsOnB() / 1e3,
            worst.microsOnA() / 1e3,
            worst.text());
    if (update(migration, current -> current.in(State.PAUSED, System.currentTimeMillis(), why))) {
      found.forEach(each -> accepted.add(each.shape()));
    }
    return true;
  }

  private String verdictOnEngineA(int heldBack) {
    long onA = Collections.frequency(entries.owners(entries.tables(ALL)).values(), Engine.A);
    long needingA =
        surveyor.apply(Set.copyOf(entries.tables(ALL))).needingA().stream()
            .map(ControlProtocol.Need::statement)
            .distinct()
            .count();
    List<String> needs = new ArrayList<>();
    if (onA > 0) {
      needs.add(
          count(onA, "table") + (heldBack > 0 ? " (" + heldBack + " held back by writes)" : ""));
    }
    if (needingA > 0) {
      needs.add(count(needingA, "statement") + " in turntable.needs_engine_a");
    }
    long verified =
        Quarantine.TYPE.readAll(entries.records()).stream()
            .flatMap(quarantine -> quarantine.verified().stream())
            .filter(table -> entries.nameOf(table).isPresent())
            .count();
    if (verified > 0) {
      needs.add(count(verified, "verified table"));
    }
    return needs.isEmpty()
        ? "When it ended, no table or known statement needed engine A."
        : "When it ended, engine A was still needed for " + String.join(" and ", needs) + ".";
  }

  private void end(Migration migration, State state, String why) {
    LOG.warn("migration {}: {}", migration.id(), why);
    update(migration, current -> current.in(state, System.currentTimeMillis(), why));
  }

  /** False if the migration is no longer running. */
  private boolean update(Migration migration, UnaryOperator<Migration> change) {
    return whileRunning(migration, change).filter(writer::commit).isPresent();
  }

  /** A change to the record, which the catalog rejects unless the migration is still running. */
  private Optional<EntryChange> whileRunning(Migration migration, UnaryOperator<Migration> change) {
    entries.refresh();
    Entry entry = Migration.newest(entries.records()).orElseThrow();
    Migration current = Migration.TYPE.read(entry);
    return current.id() == migration.id() && current.state() == State.RUNNING
        ? Optional.of(Migration.TYPE.replace(entry, change.apply(current)))
        : Optional.empty();
  }
}
