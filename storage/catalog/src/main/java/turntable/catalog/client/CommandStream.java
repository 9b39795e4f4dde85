package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Commit;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Notice;
import turntable.catalog.api.Part;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.Command;
import turntable.net.Deadline;
import turntable.net.Loop;

/** Carries commands to the leader in the order in which they were submitted. */
public final class CommandStream {
  /** One being replicated, one behind it, and two on the wire. */
  private static final int MAX_IN_FLIGHT = 4;

  private static final long COMMAND_BYTES = 128;

  /** A batch outlives any one caller's deadline; the link bounds each attempt. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private record Noted(Command command, List<Notice> notices, boolean awaited) {
    /** A session's commit has notices if others wait for its locks. Other commands do not say. */
    boolean mayHoldOthersUp() {
      Commit commit = command.carriedCommit();
      return commit == null || !commit.changes().isEmpty() || !notices.isEmpty();
    }
  }

  private final Batcher<Noted, Command.Result> batcher;

  public CommandStream(LeaderLink link) {

    batcher =
        new Batcher<>(
            link,
            MAX_IN_FLIGHT,
            new Batcher.Exchange<>() {
              // Batches in flight share it, or one could pass another by a new leader or relay.
              private volatile LeaderLink.View view = link.view();

              @Override
              public void startOver() {
                view = link.view();
              }

              @Override
              public CompletableFuture<Reply> send(List<Noted> batch, boolean last) {
                List<Command> commands = new ArrayList<>(batch.size());
                Map<Integer, List<Notice>> notices = new HashMap<>(0);
                for (Noted each : batch) {
                  if (!each.notices().isEmpty()) {
                    notices.put(commands.size(), each.notices());
                  }
                  commands.add(each.command());
                }
                return link.attempt(
                    view,
                    new Request.Submit(
                        view.term(),
                        new Request.Commands(commands),
                        last
                            || batch.stream().anyMatch(Noted::awaited)
                            || (link.servesSessions()
                                && batch.stream().anyMatch(Noted::mayHoldOthersUp)),
                        notices,
                        link.witness().seen()),
                    link.scheduler().after(MAX_WAIT));
              }

              @Override
              public Command.Result result(Reply reply, int index) {
                return ((Reply.Results) reply).results().get(index);
              }

              @Override
              public long weight(Noted noted) {
                long bytes = COMMAND_BYTES;
                Commit commit = noted.command().carriedCommit();
                if (commit != null) {
                  bytes += COMMAND_BYTES * commit.changes().size() + commit.entryBytes();
                  for (Part part : commit.parts()) {
                    bytes += part.change().length;
                  }
                  for (EntryChange change : commit.changes()) {
                    bytes +=
                        switch (change) {
                          case EntryChange.Announce(byte[] message) -> message.length;
                          case EntryChange.RequireUnwritten(long _, long _, long[] keys)
                              when keys != null ->
                              (long) Long.BYTES * keys.length;
                          default -> 0;
                        };
                  }
                }
                return bytes;
              }
            });
  }

  public CompletableFuture<Command.Result> submit(
      Command command, List<Notice> notices, Deadline deadline) {
    return add(new Noted(command, notices, false), deadline);
  }

  /** Its batch is hurried. */
  public CompletableFuture<Command.Result> submitAwaited(Command command, Deadline deadline) {
    return add(new Noted(command, List.of(), true), deadline);
  }

  private CompletableFuture<Command.Result> add(Noted noted, Deadline deadline) {
    // Whatever else this loop commits in the same burst shares the batch.
    return batcher.add(noted, deadline, Loop.currentOrCaller());
  }

  public void expire() {
    batcher.expire();
  }
}
