package turntable.engine.standin;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Compiled;
import turntable.engine.run.DataRows;
import turntable.engine.run.PlannedQuery;
import turntable.kernel.DataSource;
import turntable.kernel.IndexOffer;
import turntable.kernel.MemorySource;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.kernel.SourceSizes;
import turntable.kernel.planning.Lockstep;
import turntable.kernel.planning.RetracedRead;
import turntable.kernel.vector.BatchStream;
import turntable.sql.bind.SharedDraws;
import turntable.sql.bind.StepInputs;
import turntable.sql.plan.ChancePlaces;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;

/**
 * One query of a statement. It is planned anew for each mix of table sizes and indexes that it
 * meets.
 */
final class KernelQuery implements PlannedQuery {
  private static final int MAX_PLANS = 64;

  /** Puts the expressions of a table's indexes as the engine's own queries do. */
  interface Spelling {
    IndexOffer of(Source table, IndexOffer offer);
  }

  private final Plan plan;
  private final List<Source> sources;
  private final Resources resources;
  private final Spelling spelling;
  private final List<SqlType> types;
  private final TypeCodec[] codecs;
  private final int[] scannedSlots;
  private final boolean joins;
  private final boolean draws;
  private final boolean readSingly;
  private final PreparedQuery entry;
  private final Map<Long, PreparedQuery> bySizes = new ConcurrentHashMap<>(2);

  private KernelQuery(
      Plan plan,
      boolean isRead,
      boolean readSingly,
      List<Source> sources,
      Resources resources,
      Spelling spelling) {
    this.plan = plan;
    this.readSingly = readSingly;
    this.spelling = spelling;
    this.sources = sources;
    this.resources = resources;
    this.types = Plans.types(plan.output());
    this.codecs = DataRows.codecsOf(types);
    List<Plan> nodes = new ArrayList<>();
    Plans.forEach(plan, nodes::add);
    this.joins = nodes.stream().anyMatch(node -> node instanceof Plan.Join);
    this.draws = !Lockstep.draws(plan).isEmpty();
    this.scannedSlots =
        nodes.stream()
            .filter(node -> node instanceof Plan.Scan)
            .mapToInt(node -> ((Plan.Scan) node).slot())
            .distinct()
            .toArray();
    PreparedQuery usual =
        (IntFunction<DataSource> slots,
            List<@Nullable Object> parameters,
            Environment environment) -> preparedFor(slots).open(slots, parameters, environment);
    // A write is retraced as a whole, by its writer.
    this.entry = isRead ? RetracedRead.of(plan, usual, singly()) : usual;
  }

  static Compiled compile(
      Program<Plan> given, List<Source> sources, Resources resources, Spelling spelling) {
    Program<Plan> program = mayBeRetraced(given) ? given.map(new ChancePlaces()::numbered) : given;
    Plan singly =
        program instanceof Program.Write<Plan> write && SharedDraws.among(write.forEachRow())
            ? write.forEachRow().getFirst()
            : null;
    return new Compiled(
        program.map(query ->
            new KernelQuery(
                query,
                program instanceof Program.Read,
                query.equals(singly),
                sources,
                resources,
                spelling)),
        sources);
  }

  /** It may be if it draws, or reads the rows of an earlier step. */
  private static boolean mayBeRetraced(Program<Plan> program) {
    return StepInputs.anyIn(program)
        || program.queries().stream().anyMatch(query -> !Lockstep.draws(query).isEmpty());
  }

  @Override
  public boolean draws() {
    return draws;
  }

  @Override
  public boolean isReadSingly() {
    return readSingly;
  }

  @Override
  public List<SqlType> types() {
    return types;
  }

  @Override
  public TypeCodec[] codecs() {
    return codecs;
  }

  @Override
  public boolean joins() {
    return joins;
  }

  @Override
  public BatchStream open(
      IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment) {
    return entry.open(slots, parameters, environment);
  }

  @Override
  public @Nullable Map<Long, Long> drawsPerRow() {
    return Lockstep.drawsPerRow(plan);
  }

  @Override
  public PreparedQuery singly() {
    return (IntFunction<DataSource> slots,
        List<@Nullable Object> parameters,
        Environment environment) ->
        planned(Lockstep.drawingSingly(plan), slots, true).open(slots, parameters, environment);
  }

  private PreparedQuery preparedFor(IntFunction<DataSource> data) {
    long sizes = 0;
    for (int slot : scannedSlots) {
      DataSource source = data.apply(slot);
      sizes =
          HashCommon.murmurHash3(sizes + source.indexes().digest())
              + (scannedSlots.length > 1 ? sizeClass(source.estimatedRows()) : 0);
    }
    PreparedQuery prepared = bySizes.get(sizes);
    if (prepared == null) {
      prepared = plannedAnew(data);
      if (bySizes.size() >= MAX_PLANS) {
        bySizes.clear();
      }
      bySizes.put(sizes, prepared);
    }
    return prepared;
  }

  @Override
  public PreparedQuery plannedAnew(IntFunction<DataSource> data) {
    return planned(plan, data, readSingly);
  }

  private PreparedQuery planned(Plan query, IntFunction<DataSource> data, boolean singly) {
    Map<Integer, IndexOffer> offers = new HashMap<>();
    return Planner.prepareFor(
        query,
        sources,
        SourceSizes.of(slot ->
            Arrays.stream(scannedSlots).anyMatch(scanned -> scanned == slot)
                ? data.apply(slot)
                : new MemorySource(List.of())),
        slot ->
            offers.computeIfAbsent(
                slot, _ -> spelling.of(sources.get(slot), data.apply(slot).indexes())),
        singly,
        resources);
  }

  /** Sizes within a factor of eight share a plan. */
  private static int sizeClass(long rows) {
    return (Long.SIZE - Long.numberOfLeadingZeros(rows)) / 3;
  }
}
