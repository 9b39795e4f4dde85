package turntable.spark.engine;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import scala.runtime.BoxedUnit;
import turntable.spark.DateBounds;
import turntable.spark.LongSums;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;

/** How Spark is set up. */
final class Sessions {

  private static final String LOOPBACK = "127.0.0.1";

  /** Optimizer rules of Spark 4.1 that gave wrong rows or errors for valid text. */
  private static final List<String> FAULTY_RULES =
      List.of(
          // These two drop the sort under a LIMIT when the select list above has a subquery.
          "PushProjectionThroughLimitAndOffset",
          "EliminateSorts",
          // Lets conditions into a barrier view. ZeroOffsets does what is needed of it.
          "EliminateOffsets",
          // Breaks some unions of limited queries.
          "RemoveRedundantAliases",
          // These two lose the outer columns of a subquery in the select list above a union.
          "PushProjectionThroughUnion",
          "CombineUnions",
          // Calls a set-returning function for rows that the WHERE clause drops.
          "InferFiltersFromGenerate",
          // InferHarmlessFilters takes its place.
          "InferFiltersFromConstraints",
          // Takes equal values for the same, as 0 and -0 are not.
          "ConstantPropagation",
          // Overflows on an infinite date.
          "UnwrapCastInBinaryComparison");

  /** Between a job's stages, these take a guessed number of rows for the most that there can be. */
  private static final List<String> TRUST_GUESSES =
      List.of("EliminateLimits", "OptimizeOneRowPlan");

  private Sessions() {}

  static SparkSession local(Path scratch) {
    return start(
        SparkSession.builder()
            .master("local[" + Driver.CONCURRENT_QUERIES + "]")
            .config(embedding())
            .config(shortQueries())
            .withExtensions(hooks -> {
              hooks.injectColumnar(_ -> new Interruptible.Hook());
              return BoxedUnit.UNIT;
            }),
        scratch,
        false);
  }

  /** No given setting overrides one that the answers depend on. */
  static SparkSession onCluster(Path scratch, Map<String, String> given) {
    return start(
        SparkSession.builder()
            .config(longQueries())
            .config(Map.<String, Object>copyOf(given))
            .config("spark.sql.adaptive.optimizer.excludedRules", classNames(TRUST_GUESSES))
            .config("spark.sql.execution.topKSortFallbackThreshold", KeepOrder.MAX_FIRST_ROWS)
            .withExtensions(hooks -> {
              hooks.injectOptimizerRule(session -> new LongSums(session.sparkContext()));
              return BoxedUnit.UNIT;
            }),
        scratch,
        true);
  }

  private static SparkSession start(SparkSession.Builder builder, Path scratch, boolean onCluster) {
    SparkSession session =
        builder
            .appName("turntable")
            .config(meaning())
            // Otherwise a task that reads several partitions starts with those that lie somewhere.
            .config("spark.shuffle.reduceLocality.enabled", false)
            .config(housing(scratch))
            .config(bounds())
            .withExtensions(hooks -> {
              hooks.injectColumnar(_ -> new BoundedBroadcasts.Hook());
              hooks.injectColumnar(_ -> new StableSorts.Hook());
              hooks.injectPlannerStrategy(_ -> new ZeroOffsets());
              hooks.injectResolutionRule(_ -> new DropNullLimits());
              hooks.injectOptimizerRule(_ -> new DateBounds());
              hooks.injectPreCBORule(_ -> new InferHarmlessFilters());
              return BoxedUnit.UNIT;
            })
            .create();
    List<Rule<LogicalPlan>> rules =
        List.of(
            new UnequalCopies(onCluster),
            new HashedLookUps(session.sparkContext(), onCluster),
            new SinglePartitions(session.sparkContext()),
            new KeepOrder(onCluster),
            new CopyKeptStrings());
    session.experimental().extraOptimizations_$eq(SparkValues.seq(rules));
    SparkPack.install(session, () -> SparkRun.current().tasks().surroundings(SparkRun.current()));
    return session;
  }

  /** The settings under which the rewriter's text has PostgreSQL's meaning. */
  private static Map<String, Object> meaning() {
    return Map.of(
        "spark.sql.ansi.enabled",
        true,
        "spark.sql.session.timeZone",
        "UTC",
        "spark.sql.cteRecursionRowLimit",
        -1,
        "spark.sql.optimizer.excludedRules",
        classNames(FAULTY_RULES),
        // Otherwise parameters are pasted in as text, and lose their exact types.
        "spark.sql.legacy.parameterSubstitution.constantsOnly",
        true,
        "spark.sql.catalog.slots",
        SlotCatalog.class.getName(),
        "spark.sql.defaultCatalog",
        "slots",
        // Rows that are in one partition stay there, and so keep their order.
        "spark.sql.maxSinglePartitionBytes",
        Long.MAX_VALUE,
        "spark.sql.leafNodeDefaultParallelism",
        1,
        "spark.sql.runSQLOnFiles",
        false);
  }

  private static String classNames(List<String> rules) {
    return rules.stream()
        .map("org.apache.spark.sql.catalyst.optimizer."::concat)
        .collect(Collectors.joining(","));
  }

  private static Map<String, Object> housing(Path scratch) {
    return Map.of(
        "spark.ui.enabled",
        false,
        "spark.local.dir",
        scratch.toString(),
        "spark.sql.warehouse.dir",
        scratch.resolve("warehouse").toString(),
        "spark.sql.artifact.isolation.enabled",
        false);
  }

  private static Map<String, Object> longQueries() {
    return Map.of(
        "spark.sql.broadcastTimeout",
        -1,
        // Otherwise each task of a shuffle writes 200 files, however few its rows.
        "spark.shuffle.sort.bypassMergeThreshold",
        1);
  }

  private static Map<String, Object> embedding() {
    return Map.of(
        "spark.driver.bindAddress",
        LOOPBACK,
        "spark.driver.host",
        LOOPBACK,
        // With a secret that Spark makes up, so that other users of the machine cannot call those
        // ports.
        "spark.authenticate",
        true,
        // The node's caches have the rest of the heap.
        "spark.memory.fraction",
        0.3,
        // A query that overflows a task's stack must not end the node.
        "spark.executor.killOnFatalError.depth",
        0);
  }

  /** Spark's defaults suit jobs that run for minutes. See journal/decisions/real-spark.md. */
  private static Map<String, Object> shortQueries() {
    return Map.of(
        "spark.sql.shuffle.partitions",
        1,
        "spark.sql.adaptive.enabled",
        false,

        // Generated code holds the parameters' values, so each run would compile its own.
        "spark.sql.codegen.wholeStage",
        false,
        "spark.sql.codegen.factoryMode",
        "NO_CODEGEN",
        "spark.buffer.pageSize",
        "256k",
        "spark.broadcast.compress",
        false);
  }

  /** What would otherwise fill the heap under an endless stream of new statements. */
  private static Map<String, Object> bounds() {
    return Map.of(
        "spark.sql.parser.manageParserCaches",
        true,
        // States of the parser's cache, at about 6 KB each.
        "spark.sql.parser.parserDfaCacheFlushThreshold",
        10_000,
        "spark.ui.retainedJobs",
        10,
        "spark.ui.retainedStages",
        10);
  }
}
