package turntable.catalog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.net.Deadline;

/**
 * Fetches updates of the entries, one page at a time if they are many, and starts again if the
 * leader changes.
 */
public final class EntryReader {
  private final LeaderLink link;
  private final Request.EntriesSince request;
  private final Deadline deadline;

  public EntryReader(LeaderLink link, Request.EntriesSince request, Deadline deadline) {
    this.link = link;
    this.request = request;
    this.deadline = deadline;
  }

  public CompletableFuture<EntryUpdates> read() {
    return link.retry(this::attempt, deadline)
        .thenApply(reply -> ((Reply.Updates) reply).updates());
  }

  private CompletableFuture<Reply> attempt() {
    return link.attempt(link.view(), request, deadline)
        .thenCompose(reply ->
            reply instanceof Reply.Paged paged
                ? rest(paged, new ArrayList<>())
                : CompletableFuture.completedFuture(reply));
  }

  /** Never fails; it gives Unavailable instead. */
  private CompletableFuture<Reply> rest(Reply.Paged paged, List<EntryUpdates> pages) {
    if (pages.size() == paged.pages()) {
      EntryUpdates first = pages.getFirst();
      return CompletableFuture.completedFuture(
          new Reply.Updates(
              new EntryUpdates(
                  first.definitionsAt(),
                  first.complete(),
                  pages.stream().flatMap(page -> page.put().stream()).toList(),
                  first.dropped())));
    }
    return link.ask(new Request.EntryPage(paged.copy(), pages.size()), deadline)
        .exceptionally(_ -> new Reply.Unavailable())
        .thenCompose(reply -> {
          if (reply instanceof Reply.Updates(EntryUpdates page)) {
            pages.add(page);
            return rest(paged, pages);
          }
          return CompletableFuture.completedFuture(new Reply.Unavailable());
        });
  }
}
