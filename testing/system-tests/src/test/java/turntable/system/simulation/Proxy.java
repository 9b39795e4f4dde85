package turntable.system.simulation;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.client.Endpoint;
import turntable.net.Address;
import turntable.net.Transport;
import turntable.proxy.ProxyNode;
import turntable.proxy.settings.ProxySettings;

/** A whole proxy node. It binds no port, and the real driver reaches it through {@link Pipe}s. */
final class Proxy {
  private static final Endpoint ENDPOINT =
      new Endpoint(List.of("127.0.0.1"), 1, "books", "admin", "secret", Map.of());

  final Address address;
  final Catalog catalog;
  final Threads.Group process;
  private final Member self;
  private final ProxyNode node;
  private final ChannelHandler acceptor;
  private List<Proxy> balanced = List.of();

  /** Kept, or the driver would close one from a real thread when it is collected. */
  private final List<Connection> connections = new ArrayList<>();

  Proxy(Member self, Transport transport, Catalog catalog, Threads.Group process) {
    this.process = process;
    this.self = self;
    address = self.address();
    this.catalog = catalog;
    node =
        new ProxyNode(
            transport,
            new EmbeddedChannel().eventLoop(),
            catalog,
            new ProxySettings(
                self,
                "",
                0,
                0,
                ENDPOINT.database(),
                ENDPOINT.user(),
                ENDPOINT.password(),
                "cluster",
                Integer.getInteger("simulation.connections", Cluster.isFullSize() ? 1_000 : 100),
                null));
    acceptor = acceptorOf(field(node, "listener"));
  }

  static ChannelHandler acceptorOf(Object listener) {
    try {
      Method server = listener.getClass().getDeclaredMethod("server", boolean.class);
      server.setAccessible(true);
      return ((ServerBootstrap) server.invoke(listener, false)).config().childHandler();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object field(Object owner, String name) {
    return field(owner.getClass(), owner, name);
  }

  static Object field(Class<?> type, Object owner, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** While this proxy limps, its clients' new connections go to another, as with HAProxy. */
  void standBehindBalancerWith(List<Proxy> all) {
    balanced = all.stream().filter(other -> !other.address.equals(address)).toList();
    node.standBehindBalancer();
  }

  Connection connect() throws SQLException {
    Proxy chosen = !balanced.isEmpty() && catalog.fleet().limps(self) ? balanced.getFirst() : this;
    if (!balanced.isEmpty()) {
      // A session runs in the process of the thread that connects.
      chosen.process.adoptCaller();
    }
    Connection connection =
        ScopedValue.where(Pipe.Factory.ACCEPTOR, chosen.acceptor)
            .call(() ->
                ENDPOINT.connect(
                    Map.of("socketFactory", Pipe.Factory.class.getName(), "sslmode", "disable")));
    connections.add(connection);
    return connection;
  }

  void cancel(Connection connection) throws SQLException {
    var _ =
        ScopedValue.where(Pipe.Factory.ACCEPTOR, acceptor)
            .call(() -> {
              connection.unwrap(PGConnection.class).cancelQuery();
              return connection;
            });
  }

  /** After the run. The driver holds on to an open connection, and so to the whole cluster. */
  void disconnect() {
    try {
      for (Connection connection : connections) {
        connection.close();
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
