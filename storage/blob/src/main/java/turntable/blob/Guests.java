package turntable.blob;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * The blob nodes as a process outside the cluster uses them. It calls a second port of each, which
 * serves only gets and puts, and only those that its token covers.
 */
public final class Guests {
  private static final Method<Get, BlobProtocol.Got> GET =
      Method.of("blob.guestGet", Get.class, BlobProtocol.Got.class);
  private static final Method<Put, BlobProtocol.Stored> PUT =
      Method.of("blob.guestPut", Put.class, BlobProtocol.Stored.class);

  record Get(FileToken token, BlobProtocol.Get get) {}

  record Put(FileToken token, BlobProtocol.Put put) {}

  /** A token, and what a guest cannot ask the catalog. */
  public record Pass(FileToken token, byte[] placement, Fleet blobNodes) {
    public static Pass with(FileToken token, Catalog catalog) {
      Fleet fleet = catalog.fleet();
      return new Pass(
          token,
          new PlacementEntry(catalog).require().entry().definition(),
          new Fleet(fleet.version(), fleet.withRole(Member.Role.BLOB)));
    }
  }

  /** Where a guest gets its pass. Either call may throw RpcException. */
  public interface Passes {
    /** One whose token is good for some minutes yet. */
    Pass current();

    Pass renewed();
  }

  private Guests() {}

  /** Where a node at this address listens for guests. */
  public static Address doorOf(Address node) {
    return new Address(node.host(), node.port() + 1);
  }

  public static void admit(Transport door, BlobNode node, byte[] secret) {
    door.serveBlocking(
        GET,
        request -> {
          request.token().require(request.get().name(), false, secret);
          return node.get(request.get());
        });
    door.serve(
        PUT,
        request -> {
          request.token().require(request.put().name(), true, secret);
          return node.startPut(request.put());
        });
  }

  /** It can neither list nor delete. */
  public static BlobStore store(Transport doors, Passes passes) {
    return new ReplicatedStore(
        new Nodes(new WithToken(doors, passes), () -> passes.current().blobNodes()),
        _ -> Optional.of(PlacementEntry.decode(passes.renewed().placement())),
        null);
  }

  private record WithToken(Transport doors, Passes passes) implements Nodes.Caller {
    @Override
    @SuppressWarnings("unchecked") // The request's type fixes the reply's.
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      FileToken token = passes.current().token();
      return (CompletableFuture<R>)
          switch (request) {
            case BlobProtocol.Get get -> doors.call(doorOf(to), GET, new Get(token, get), deadline);
            case BlobProtocol.Put put -> doors.call(doorOf(to), PUT, new Put(token, put), deadline);
            default ->
                throw new UnsupportedOperationException("a guest may not call " + method.name());
          };
    }
  }
}
