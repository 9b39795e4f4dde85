package turntable.spark.engine;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.classic.SparkSession;
import scala.runtime.BoxedUnit;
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

  private Sessions() {}

  static SparkSession start(Path scratch) {
    SparkSession session =
        SparkSession.builder()
            .config(
                new SparkConf(false)
                    .setMaster("local[" + Driver.CONCURRENT_QUERIES + "]")
                    .setAppName("turntable"))
            .config(meaning())
            .config(embedding(scratch))
            .config(shortQueries())
            .config(bounds())
            .withExtensions(hooks -> {
              hooks.injectColumnar(_ -> new Interruptible.Hook());
              hooks.injectColumnar(_ -> new BoundedBroadcasts.Hook());
hooks.injectResolutionRule(_ -> new DropNullLimits());
              hooks.injectPreCBORule(_ -> new InferHarmlessFilters());
              return BoxedUnit.UNIT;
            })
            .create();
    session
        .experimental()
        .extraOptimizations_$eq(
            SparkValues.seq(List.of(new SinglePartitions(session.sparkContext()), new CopyKeptStrings())));
    SparkPack.install(session, () -> SparkRun.current().forTasks());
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
        FAULTY_RULES.stream()
            .map("org.apache.spark.sql.catalyst.optimizer."::concat)
            .collect(Collectors.joining(",")),
        // Otherwise parameters are pasted in as text, and lose their exact types.
        "spark.sql.legacy.parameterSubstitution.constantsOnly",
        true,
        "spark.sql.catalog.slots",
        SlotCatalog.class.getName(),
        "spark.sql.defaultCatalog",
        "slots",
        "spark.sql.runSQLOnFiles",
        false);
  }

  private static Map<String, Object> embedding(Path scratch) {
    return Map.of(
        "spark.driver.bindAddress",
        LOOPBACK,
        "spark.driver.host",
        LOOPBACK,
        // With a secret that Spark makes up, so that other users of the machine cannot call those
        // ports.
        "spark.authenticate",
        true,
        "spark.ui.enabled",
        false,
        "spark.local.dir",
        scratch.toString(),
        "spark.sql.warehouse.dir",
        scratch.resolve("warehouse").toString(),
        "spark.sql.artifact.isolation.enabled",
        false,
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
        "spark.sql.maxSinglePartitionBytes",
        Long.MAX_VALUE,
        "spark.sql.shuffle.partitions",
        1,
        "spark.sql.adaptive.enabled",
        false,
        "spark.sql.leafNodeDefaultParallelism",
        1,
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
