package turntable.cli.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.net.Address;

/**
 * One node of a cluster.
 *
 * @param host the address that it listens on
 * @param advertised host:port by which the others reach it, if that differs, as behind NAT
 * @param sqlPort for a proxy, the port that reaches it alone
 * @param httpPort where it serves /health and /metrics, if anywhere
 * @param memoryMb the most heap that it may use; caches take a part of it
 * @param engine for an engine-b node, the installed engine that it runs in place of the built-in
 *     one
 */
public record NodeDescription(
    String name,
    String role,
    String host,
    int port,
    @Nullable String advertised,
    @Nullable String zone,
    int sqlPort,
    @Nullable Integer httpPort,
    int memoryMb,
    @Nullable String engine) {
  private static final int LEAST_MEMORY_MB = 128;
  private static final int CONNECT_MILLIS = 1_000;

  /** Spark needs this much beside the node's caches. */
  static final int LEAST_MB_WITH_ENGINE = 1024;

  public NodeDescription {
    if (name == null || !name.matches("[a-z0-9][a-z0-9-]{0,62}")) {
      throw new IllegalArgumentException(
          "name must be lower-case letters, digits and hyphens, not \"" + name + "\"");
    }
    if (Arrays.stream(Member.Role.values())
        .map(NodeDescription::roleName)
        .noneMatch(each -> each.equals(role))) {
      throw new IllegalArgumentException(name + ": there is no role \"" + role + "\"");
    }
    requireHostName(name + ": host", host);
    if (advertised != null) {
      requireHostName(name + ": advertised", Address.parse(advertised).host());
    }
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(name + ": port must be from 1 to 65535");
    }
    if (role.equals("proxy") ? sqlPort < 1 || sqlPort > 65_535 : sqlPort != 0) {
      throw new IllegalArgumentException(
          name + ": sql_port must be from 1 to 65535 for a proxy, and absent otherwise");
    }
    if (httpPort != null
        && (httpPort < 1 || httpPort > 65_535 || httpPort == port || httpPort == sqlPort)) {
      throw new IllegalArgumentException(
          name + ": http_port must be from 1 to 65535, and differ from its other ports");
    }
    if (engine != null && !(role.equals("engine-b") && engine.matches("[a-z0-9-]+"))) {
      throw new IllegalArgumentException(
          name + ": engine must be a name such as spark, and only an engine-b node has one");
    }
    int leastMb = engine == null ? LEAST_MEMORY_MB : LEAST_MB_WITH_ENGINE;
    if (memoryMb < leastMb) {
      throw new IllegalArgumentException(name + ": memory_mb must be at least " + leastMb);
    }
  }

  /** The same node, running this installed engine if it is one of engine B's. */
  NodeDescription withEngineB(String installed) {
    return memberRole() != Member.Role.ENGINE_B
        ? this
        : new NodeDescription(
            name,
            role,
            host,
            port,
            advertised,
            zone,
            sqlPort,
            httpPort,
            Math.max(memoryMb, LEAST_MB_WITH_ENGINE),
            installed);
  }

  /** The same node on one of its {@link SparePorts}. */
  public NodeDescription onPort(int other) {
    return other == port
        ? this
        : new NodeDescription(
            name,
            role,
            host,
            other,
            advertised == null ? null : machine() + ":" + other,
            zone,
            sqlPort,
            httpPort,
            memoryMb,
            engine);
  }

  /** Host names go into file names, certificates and other programs' settings. */
  static void requireHostName(String setting, @Nullable String host) {
    if (host == null || !host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
      throw new IllegalArgumentException(
          setting + " must be a host name or an IPv4 address, not \"" + host + "\"");
    }
  }

  /** The machine that it runs on, as the others name it. */
  public String machine() {
    return address().host();
  }

  public static String roleName(Member.Role role) {
    return role.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Member.Role memberRole() {
    return Member.Role.valueOf(role.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  /** Members and relays never go through a relay, and pass other nodes' requests on. */
  boolean reachesCatalogItself() {
    return memberRole() == Member.Role.CATALOG || memberRole() == Member.Role.RELAY;
  }

  public Address listenAddress() {
    return new Address(host, port);
  }

  public Address address() {
    return advertised == null ? listenAddress() : Address.parse(advertised);
  }

  /** Whether others reach it by another port than it listens on. */
  boolean isForwarded() {
    return address().port() != port;
  }

  /** A frozen node still accepts connections, so it is found too. */
  public boolean listens() {
    return accepts(address());
  }

  /** For its own machine. What forwards a port may accept connections that lead nowhere. */
  boolean portIsTaken() {
    return accepts(listenAddress());
  }

  private static boolean accepts(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A node with no stated zone is a zone of its own. */
  public Member member(long incarnation) {
    return new Member(name, memberRole(), address(), zone == null ? name : zone, incarnation);
  }
}
