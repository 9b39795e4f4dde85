package turntable.spark.cluster;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.engine.WitnessService;
import turntable.engine.batch.SparkRoles;
import turntable.engine.run.BatchStart;
import turntable.engine.run.PlanCache;
import turntable.engine.run.Services;
import turntable.engine.run.StagedViews;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.PlanHash;
import turntable.engineapi.witness.Trial;
import turntable.net.Method;
import turntable.net.Transport;

/** Serves the {@link BatchProtocol}. It keeps nothing that a restart would miss. */
final class BatchNode implements AutoCloseable {
  private static final long CACHE_BYTES = 32 << 20;
  private static final int MAX_VERDICTS = 100_000;

  private final ClusterEngine cluster;
  private final Services services;
  private final Map<Long, BatchJob> jobs = new ConcurrentHashMap<>();
  private final Cache<PlanHash, BatchProtocol.Verdict> verdicts =
      Caffeine.newBuilder().maximumSize(MAX_VERDICTS).build();
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("batch-sweeper").factory());

  BatchNode(SparkRoles.Host host, SparkRoles.Batch batch, SparkSettings settings) {
    BatchStart planned = new BatchStart();
    planned.listen(batch.transport());
    cluster =
        new ClusterEngine(
            settings,
            batch,
            new Door(host, batch),
            new Attendance(planned, settings.longestSilence()));
    services =
        new Services(
            Engine.B,
            batch.transport(),
            host.catalog(),
            batch.tables(),
            new IdSource(host.catalog()),
            new PlanCache(cluster, CACHE_BYTES),
            new StagedViews(batch.tables(), CACHE_BYTES),
            null);
    serve(batch.transport());
    batch
        .transport()
        .serve(
            BatchProtocol.STAFFED,
            _ -> CompletableFuture.completedFuture(cluster.executors() >= settings.executorsDue()));
    var _ = sweeper.scheduleWithFixedDelay(this::endForsakenJobs, 1, 1, TimeUnit.SECONDS);
  }

  private void serve(Transport transport) {
    transport.serve(BatchProtocol.START, start -> done(() -> start(start)));
    transport.serve(BatchProtocol.END, id -> done(() -> end(id)));
    transport.serve(
        BatchProtocol.CHECKED, verdict -> done(() -> verdicts.put(verdict.statement(), verdict)));
    transport.serveBlocking(
        BatchProtocol.NEXT,
        next -> {
          BatchJob job = jobs.get(next.id());
          return job == null ? new BatchProtocol.Unknown() : job.next(next.taken());
        });
    transport.serveBlocking(
        BatchProtocol.JOBS,
        // A sample has no session.
        _ ->
            new BatchProtocol.Jobs(
                jobs.values().stream()
                    .map(BatchJob::progress)
                    .filter(job -> job.session() != 0)
                    .toList()));
    long version = cluster.version();
    transport.serve(Trial.BUILD, _ -> CompletableFuture.completedFuture(version));
    transport.serveBlocking(
        Trial.RUN,
        request -> WitnessService.answers(cluster, request.statement(), request.trial()));
  }

  private static CompletableFuture<Method.Nothing> done(Runnable action) {
    action.run();
    return CompletableFuture.completedFuture(Method.NOTHING);
  }

  private void start(BatchProtocol.Start start) {
    jobs.computeIfAbsent(
        start.id(), _ -> BatchJob.start(cluster, services, start, verdicts::getIfPresent));
  }

  private void end(long id) {
    BatchJob job = jobs.remove(id);
    if (job != null) {
      job.end();
    }
  }

  private void endForsakenJobs() {
    jobs.forEach((id, job) -> {
      if (job.countSilentSecond()) {
        end(id);
      }
    });
  }

  @Override
  public void close() {
    sweeper.shutdownNow();
    jobs.keySet().forEach(this::end);
    cluster.close();
  }
}
