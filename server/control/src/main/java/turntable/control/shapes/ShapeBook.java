package turntable.control.shapes;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import turntable.blob.BlobStore;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.control.entries.EntryCache;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.DriftReport;
import turntable.controlapi.KnownShape;
import turntable.controlapi.NeedNote;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Runs;
import turntable.net.Method;

/**
 * What the fleet has been sent. A report of something that needs engine A is saved before it is
 * acknowledged, and its proxy repeats it until then.
 */
public final class ShapeBook {
  /** Far more than the fleet reports while one proxy tries again. */
  private static final int BATCHES_REMEMBERED = 20_000;

  private final ShapeRegistry registry = new ShapeRegistry();
  private final Usage usage = new Usage();
  private final Cache<Long, Boolean> counted =
      Caffeine.newBuilder()
          .maximumSize(BATCHES_REMEMBERED)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build();
  private final EntryCache entries;
  private final ShapeChecks checks;
  private final ShapeArchive archive;
  private final RecordWriter records;

  public ShapeBook(BlobStore store, EntryCache entries, ShapeChecks checks, RecordWriter records) {
    this.records = records;
    this.entries = entries;
    this.checks = checks;
    archive = new ShapeArchive(store, registry, usage, entries::refresh);
  }

  public ControlProtocol.Verdicts observe(ControlProtocol.Observations seen, boolean rehearse) {
    ControlProtocol.Verdicts verdicts = registry.observe(seen, rehearse);
    boolean fresh =
        !seen.runs().isEmpty() && counted.asMap().putIfAbsent(seen.batch(), true) == null;
    note(seen.uses(), fresh ? seen.runs() : List.of());
    return verdicts;
  }

  public Method.Nothing remember(ControlProtocol.Logged logged) {
    remember(logged.shape(), logged.tableIds(), List.of(logged.runs()));
    return Method.NOTHING;
  }

  private void remember(KnownShape shape, long[] tableIds, List<Runs> runs) {
    registry.put(shape);
    registry.addUse(shape.key(), tableIds);
    note(List.of(new ControlProtocol.Use(shape.key(), tableIds)), runs);
  }

  boolean isUsedOnAnyOf(long shape, Set<Long> tables) {
    return registry.isUsedOnAnyOf(shape, tables);
  }

  /** Takes in the notes that proxies have left in the catalog. */
  public synchronized void collectNotes() {
    entries.refresh();
    List<Entry> left = entries.records().filter(NeedNote.TYPE::holds).toList();
    for (Entry entry : left) {
      NeedNote need = NeedNote.TYPE.read(entry);
      boolean fresh = counted.asMap().putIfAbsent(entry.id(), true) == null;
      remember(need.shape(), need.tableIds(), fresh ? List.of(need.runs()) : List.of());
    }
    if (!left.isEmpty()) {
      // A row that is listed here may have been dismissed by whoever answered meanwhile.
      left.forEach(entry -> registry.noteMoreUse(NeedNote.TYPE.read(entry).shape().key()));
      archive.saveNeeds();
      records.commit(
          left.stream()
              .map(entry -> new EntryChange.Drop(entry.id(), EntryChange.Drop.IF_PRESENT))
              .toArray(EntryChange[]::new));
    }
  }

  private void note(List<ControlProtocol.Use> uses, List<Runs> runs) {
    usage.observe(uses, runs).forEach(registry::noteMoreUse);
    archive.saveNeeds();
  }

  public Survey survey(Set<Long> tables, Duration forSingles) {
    archive.restore();
    collectNotes();
    List<Quarantine.Ban> bans =
        Quarantine.TYPE.readAll(entries.records()).stream()
            .flatMap(quarantine -> quarantine.bans().stream())
            .toList();
    rememberReported(bans);
    Survey survey = Survey.take(tables, registry, usage, !bans.isEmpty(), forSingles, checks);
    archive.saveNeeds();
    return survey;
  }

  /** An open report shows a need by itself, even if its proxy never got to tell of the shape. */
  private void rememberReported(List<Quarantine.Ban> bans) {
    for (Quarantine.Ban ban : bans) {
      if (!registry.needsEngineA(ban.shape())) {
        Entry.Name name = DriftReport.TYPE.name(String.valueOf(ban.report()));
        DriftReport.TYPE
            .readAll(entries.records().filter(entry -> entry.name().equals(name)))
            .forEach(report -> registry.putReported(report, ban.reason()));
      }
    }
  }

  /** False if no row has this id. */
  public boolean dismiss(long id) {
    archive.restore();
    collectNotes();
    if (!usage.hasRow(id) && !registry.knows(id)) {
      return false;
    }
    usage.dismiss(id);
    Set<Long> retired =
        registry.contents(KnownShape::needsEngineA).shapes().stream()
            .map(ShapeRegistry.Known::shape)
            .filter(shape -> usage.sendersOf(shape).allDismissed())
            .map(KnownShape::key)
            .collect(Collectors.toSet());
    registry.forgetGivingUp(retired);
    save();
    return true;
  }

  /** About how many bytes of the heap it takes. */
  public long weight() {
    return registry.weight();
  }

  public void save() {
    archive.saveIfChanged();
  }
}
