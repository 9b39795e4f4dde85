package turntable.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.blob.UnprovenFiles;
import turntable.catalog.api.Catalog;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.TableFiles;
import turntable.table.TableHistory;
import turntable.table.format.FileName;

/**
 * Finds out which files of an {@link UnnamedBlobDisk} this cluster's tables need. Any other may be
 * of the cluster from whose backup this one was restored. It takes the other blob nodes, so it runs
 * while this one serves.
 */
final class FileProof implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileProof.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final UnprovenFiles files;
  private final Catalog catalog;
  private final BlobStore store;
  private final CompletableFuture<Void> ended;
  private volatile boolean closed;

  /** Asked for again after a failure, since clean-up may have moved it. */
  private long horizon = -1;

  FileProof(UnprovenFiles files, Catalog catalog, BlobStore store) {
    this.files = files;
    this.catalog = catalog;
    this.store = store;
    ended = CompletableFuture.runAsync(this::run, Thread::startVirtualThread);
  }

  private void run() {
    try {
      files
          .sortOut(this::proven)
          .ifPresent(aside ->
              LOG.warn(
                  "files that no table needs may be from before a restore, so they are kept in {}; delete that if no other cluster needs them",
                  aside));
    } catch (IOException | RuntimeException e) {
      LOG.info(
          "the files of {} will be sorted out at the next start: {}", files.disk(), e.toString());
    }
  }

  private Set<String> proven(List<String> names) {
    Map<Long, Set<String>> byTable = new HashMap<>();
    Set<String> proven = new HashSet<>();
    for (String name : names) {
      FileName file = FileName.parse(name);
      (file == null ? proven : byTable.computeIfAbsent(file.tableId(), _ -> new HashSet<>()))
          .add(name);
    }
    TableFiles tables = new TableFiles(store);
    byTable.forEach((table, held) ->
        neededBy(table, tables).stream().filter(held::contains).forEach(proven::add));
    return proven;
  }

  private List<String> neededBy(long table, TableFiles tables) {
    for (; !closed; LockSupport.parkNanos(PAUSE.toNanos())) {
      boolean fresh = horizon < 0;
      try {
        if (fresh) {
          horizon = Transport.await(catalog.advanceHorizon(0, TableHistory.deadline()));
        }
        return tables.retained(catalog, table, horizon);
      } catch (BlobException | RpcException | SqlException e) {
        LOG.debug("the files of table {} are not known yet: {}", table, e.getMessage());
        horizon = -1;
        if (fresh && isLasting(e)) {
          return List.of();
        }
      }
    }
    throw new CancellationException("the node has stopped");
  }

  private static boolean isLasting(RuntimeException failure) {
    return switch (failure) {
      case BlobException blob -> blob.reason() == BlobException.Reason.MISSING;
      case SqlException error -> error.state() != SqlState.SERIALIZATION_FAILURE;
      default -> false;
    };
  }

  @Override
  public void close() {
    closed = true;
    ended.join();
  }
}
