package turntable.cli.monitor;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.adoption.Follower;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.state.Limits;
import turntable.controlapi.ContinuousBackup;
import turntable.engine.EngineNode;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.proxy.ProxyNode;
import turntable.proxy.batch.Batches;
import turntable.proxy.protocol.Tally;
import turntable.proxy.settings.ProxySettings;
import turntable.sql.memory.MemoryAccount;

/** What each part of a node reports. */
public final class Metrics {
  private static final double MILLIS_PER_SECOND = 1e3;
  private static final double MICROS_PER_SECOND = 1e6;
  private static final double NANOS_PER_SECOND = 1e9;
  private static final Duration MAX_STATUS_WAIT = Duration.ofSeconds(1);

  private Metrics() {}

  public static void ofProcess(Exposition page, Path data) {
    Runtime runtime = Runtime.getRuntime();
    page.value(
        "start_time_seconds",
        "When the process started.",
        ManagementFactory.getRuntimeMXBean().getStartTime() / 1_000);
    page.value(
        "cpu_seconds_total",
        "Processor time used.",
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
            / NANOS_PER_SECOND);
    page.value(
        "heap_used_bytes",
        "Heap in use, with garbage.",
        runtime.totalMemory() - runtime.freeMemory());
    page.value("heap_limit_bytes", "The most heap that the node may use.", runtime.maxMemory());
    MemoryAccount account = MemoryAccount.ofHeap();
    page.value("work_memory_bytes", "What clients' work is charged for.", account.used());
    page.value("work_memory_limit_bytes", "The most that it may hold.", account.capacity());
    page.value(
        "disk_free_bytes",
        "Free space where the node keeps its data.",
        data.toFile().getUsableSpace());
    page.value("disk_size_bytes", "The size of that file system.", data.toFile().getTotalSpace());
  }

  public static void ofFleet(Exposition page, Fleet fleet) {
    page.values(
        "fleet_nodes",
        "Nodes that the catalog holds to be alive.",
        "role",
        Stream.of(Member.Role.values())
            .collect(Collectors.toMap(Metrics::label, role -> fleet.withRole(role).size())));
  }

  public static void ofCatalog(Exposition page, CatalogClient catalog, Address self) {
    CatalogStatus status = Transport.await(catalog.status(Deadline.after(MAX_STATUS_WAIT)));
    page.value("catalog_leader", "1 if this member leads.", self.equals(status.leader()) ? 1 : 0);
    page.values(
        "catalog_members",
        "Members, as this one sees them.",
        "health",
        Stream.of(CatalogStatus.Health.values())
            .collect(Collectors.toMap(Metrics::label, health -> status.with(health).size())));
    page.value(
        "catalog_members_out",
        "Members that have been taken out of the voters.",
        status.absences().out().size());
    page.value("catalog_term", "Rises with each election.", status.term());
    page.value("catalog_position", "The end of the log.", status.position());
    page.value("catalog_horizon", "The position that clean-up has reached.", status.horizon());
    page.value("catalog_tables", "Tables.", status.tables());
    page.value(
        "catalog_tail_bytes", "Commits that are not yet flushed to files.", status.tailBytes());
    page.value(
        "catalog_tail_limit_bytes",
        "The size of the tails at which commits are rejected.",
        Limits.DEFAULT.totalTailBytes());
    page.values(
        "catalog_rejections_total",
        "Commits rejected since the cluster was made.",
        "reason",
        Stream.of(Outcome.Reason.values())
            .collect(
                Collectors.toMap(
                    Metrics::label, reason -> status.rejections().getOrDefault(reason, 0L))));
  }

  public static void ofProxy(Exposition page, ProxyNode proxy) {
    Tally.Totals totals = proxy.totals();
    page.value("sessions", "Clients that are logged in.", proxy.sessionCount());
    page.value(
        "session_limit",
        "The most clients that this proxy takes.",
        ProxySettings.DEFAULT_MAX_CONNECTIONS);
    var oldest = proxy.oldestSnapshot();
    page.values(
        "oldest_snapshot_seconds",
        "For how long the oldest snapshot here has held clean-up back, and whose it is.",
        "pid",
        Map.of(String.valueOf(oldest.processId()), oldest.age().toSeconds()));
    page.histogram(
        "statement_seconds",
        "How long statements ran, without the commit that follows a Sync message.",
        Tally.BOUNDS_MICROS.stream().map(micros -> micros / MICROS_PER_SECOND).toList(),
        totals.buckets(),
        totals.micros() / MICROS_PER_SECOND);
    page.values(
        "errors_total", "Errors sent to clients that are logged in.", "sqlstate", totals.errors());
    Batches.Counts batches = proxy.batchCounts();
    page.value("batched_statements_total", "Statements that ran in batches.", batches.served());
    page.values(
        "unbatched_statements_total",
        "Statements that ran on their sessions' own threads.",
        "reason",
        batches.missed().entrySet().stream()
            .collect(Collectors.toMap(each -> label(each.getKey()), Map.Entry::getValue)));
  }

  public static void ofLakes(Exposition page, Follower follower) {
    page.value(
        "adopted_table_errors",
        "Adopted tables that have stopped following, or whose source has changed since a take-over.",
        follower.errors());
  }

  public static void ofEngine(Exposition page, EngineNode engine) {
    page.value(
        "engine_statements_total",
        "Statements that this node ran for clients.",
        engine.costs().statements());
    page.value(
        "engine_early_reads_total",
        "Those of its statements that it answered before their read point.",
        engine.costs().earlyReads());
    page.value(
        "engine_discarded_reads_total",
        "Early reads whose rows went unused.",
        engine.costs().discarded());
    page.values(
        "engine_cpu_seconds_total",
        "Processor time on clients' statements and on drift checks.",
        "purpose",
        engine.costs().seconds());
  }

  /** Only the controller that ships a continuous backup reports on it. */
  public static void ofBackup(Exposition page, ContinuousBackup.Progress progress) {
    if (progress.orderedAt() == 0) {
      return;
    }
    page.value(
        "backup_lag_seconds",
        "The age of the last time that the continuous backup can restore.",
        progress.lagMillis() / MILLIS_PER_SECOND);
    page.value(
        "backup_failing", "1 if the last attempt failed.", progress.problem() == null ? 0 : 1);
    ContinuousBackup.Reach reach = progress.reach();
    if (reach != null) {
      page.value("backup_position", "The log position that it can restore.", reach.position());
      page.value(
          "backup_last_gap_time_seconds",
          "When the last stretch of time that it cannot restore ended, or 0.",
          reach.gaps().isEmpty() ? 0 : reach.gaps().getLast().beforeMillis() / 1_000);
    }
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
