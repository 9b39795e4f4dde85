package turntable.cli.cluster;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.catalog.api.Member;
import turntable.proxy.settings.ProxySettings;

/**
 * Turns one description into a directory for each machine. Run again, it keeps the secrets and the
 * authority that it made.
 */
public record Deployment(ClusterDescription cluster, ClusterDirectory out) {
  private static final String AUTHORITY_KEY = "ca.key";

  /** More than a proxy takes, so that it is the proxy that refuses, and lets administrators in. */
  private static final int CONNECTIONS_PER_PROXY = ProxySettings.DEFAULT_MAX_CONNECTIONS + 1_000;

  /** Each takes two files, and Linux allows a process about a million. */
  private static final int MAX_BALANCED_CONNECTIONS = 500_000;

  private static final int MAX_ZONE_IN_FILE_NAME = 200;

  /** Returns the machines' names. */
  public Set<String> write() throws IOException, GeneralSecurityException {
    if (cluster.endpointHost() == null
        && cluster.withRole(Member.Role.PROXY).stream()
                .map(NodeDescription::machine)
                .distinct()
                .count()
            > 1) {
      throw new IllegalArgumentException(
          "endpoint_host must name the load balancer, as the proxies are on several machines");
    }
    for (NodeDescription proxy : cluster.withRole(Member.Role.PROXY)) {
      if (cluster.endpointHost() != null && proxy.httpPort() == null) {
        throw new IllegalArgumentException(
            proxy.name() + ": http_port is needed, for the load balancer's health check");
      }
    }
    out.makeSecrets(cluster);
    if (!out.has(AUTHORITY_KEY)) {
      Authority made = Authority.create();
      out.write(ClusterDirectory.AUTHORITY, made.certificate());
      out.write(AUTHORITY_KEY, made.privateKey());
    }
    Authority authority =
        new Authority(out.read(ClusterDirectory.AUTHORITY), out.read(AUTHORITY_KEY));
    Map<String, List<NodeDescription>> machines =
        cluster.nodes().stream()
            .collect(
                Collectors.groupingBy(NodeDescription::machine, TreeMap::new, Collectors.toList()));
    for (Map.Entry<String, List<NodeDescription>> machine : machines.entrySet()) {
      write(machine.getKey(), machine.getValue(), authority);
    }
    removeZonesFiles();
    if (cluster.endpointHost() != null) {
      out.write("haproxy.cfg", haproxy(_ -> true));
      for (String zone : zonesToPrefer()) {
        String file = haproxyFileOf(zone);
        out.write(file, heading(file) + haproxy(proxy -> zone.equals(proxy.zone())));
      }
    }
    return machines.keySet();
  }

  /** The stated zones that have some of the proxies, but not all. */
  private List<String> zonesToPrefer() {
    List<NodeDescription> proxies = cluster.withRole(Member.Role.PROXY);
    return proxies.stream()
        .map(NodeDescription::zone)
        .filter(
            zone -> zone != null && !proxies.stream().allMatch(proxy -> zone.equals(proxy.zone())))
        .distinct()
        .toList();
  }

  private static String haproxyFileOf(String zone) {
    String name = URLEncoder.encode(zone, StandardCharsets.UTF_8).replace("*", "%2A");
    if (name.length() > MAX_ZONE_IN_FILE_NAME) {
      name =
          name.substring(0, MAX_ZONE_IN_FILE_NAME)
              + "-"
              + UUID.nameUUIDFromBytes(zone.getBytes(StandardCharsets.UTF_8));
    }
    return "haproxy-" + name + ".cfg";
  }

  private static String heading(String file) {
    return "# turntable deploy replaces or removes " + file + " each time it runs.\n";
  }

  /** A zone may have lost its proxies. The heading tells these files from the operator's own. */
  private void removeZonesFiles() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(out.root(), "haproxy-*.cfg")) {
      for (Path file : files) {
        if (Files.isRegularFile(file)
            && Files.readString(file, StandardCharsets.ISO_8859_1)
                .startsWith(heading(String.valueOf(file.getFileName())))) {
          Files.delete(file);
        }
      }
    }
  }

  private void write(String machine, List<NodeDescription> nodes, Authority authority)
      throws IOException, GeneralSecurityException {
    ClusterDirectory directory =
        new ClusterDirectory(out.root().resolve("machines").resolve(machine));
    boolean servesClients = nodes.stream().anyMatch(node -> node.memberRole() == Member.Role.PROXY);
    directory.write(ClusterDirectory.MACHINE, machine);
    directory.write(ClusterDirectory.SECRET, out.read(ClusterDirectory.SECRET));
    directory.write(ClusterDirectory.AUTHORITY, authority.certificate());
    if (servesClients) {
      directory.write(ClusterDirectory.PASSWORD, out.firstPassword());
    }
    if (cluster.s3() != null
        && nodes.stream()
            .anyMatch(node ->
                Set.of(
                        Member.Role.ENGINE_A,
                        Member.Role.ENGINE_B,
                        Member.Role.CONTROLLER,
                        Member.Role.BATCH)
                    .contains(node.memberRole()))) {
      new S3Access(out, cluster.s3()).copyTo(directory);
    }
    Authority.Issued issued =
        authority.issue(
            Stream.of(machine, servesClients ? cluster.clientHost() : machine).distinct().toList());
    directory.write(ClusterDirectory.PRIVATE_KEY, issued.privateKey());
    directory.write(ClusterDirectory.CERTIFICATE, issued.certificate());
    for (NodeDescription node : nodes) {
      directory.write("turntable-" + node.name() + ".service", unit(node));
    }
    directory.describe(cluster);
  }

  private static String unit(NodeDescription node) {
    return """
    [Unit]
    Description=Turntable %1$s
    Wants=network-online.target
    After=network-online.target
    StartLimitIntervalSec=0

    [Service]
    User=turntable
    ExecStart=/opt/turntable/turntable node run %1$s --dir /var/lib/turntable
    ExecReload=/opt/turntable/turntable restart %1$s --dir /var/lib/turntable
    PIDFile=/var/lib/turntable/run/%1$s.pid
    TimeoutStartSec=600
    TimeoutStopSec=120
    SuccessExitStatus=143
    Restart=on-failure
    RestartSec=1
    LimitNOFILE=262144
    NoNewPrivileges=true

    [Install]
    WantedBy=multi-user.target
    """
        .formatted(node.name());
  }

  /**
   * The check has a port and threads of its own, since dropping a proxy that is only busy sends its
   * clients to swamp the next. The other proxies get clients only while no preferred one takes any.
   */
  private String haproxy(Predicate<NodeDescription> preferred) {
    List<NodeDescription> proxies = cluster.withRole(Member.Role.PROXY);
    return """
    global
      maxconn %d
      no strict-limits

    resolvers dns
      parse-resolv-conf

    listen turntable
      mode tcp
      bind :%d
      balance leastconn
      timeout connect 1s
      timeout client 7d
      timeout server 7d
      timeout check 500ms
      option tcpka
      clitcpka-idle 30s
      clitcpka-intvl 10s
      clitcpka-cnt 3
      retries 3
      option redispatch 1
      option allbackups
      option httpchk GET /accepting
      http-check disable-on-404
      default-server check inter 500ms fastinter 200ms fall 3 rise 2 slowstart 20s on-marked-down shutdown-sessions init-addr libc,none
    """
            .formatted(
                Math.min(proxies.size() * CONNECTIONS_PER_PROXY, MAX_BALANCED_CONNECTIONS),
                cluster.endpointPort())
        + proxies.stream()
            .map(proxy -> servers(proxy, preferred.test(proxy)))
            .collect(Collectors.joining());
  }

  /**
   * HAProxy follows a name only in DNS, and gives up a server whose name is not there. So a name
   * gets one server with its address at start-up, which may come from the hosts file, and one that
   * follows DNS.
   */
  private static String servers(NodeDescription proxy, boolean preferred) {
    String where =
        "%s:%d port %d%s"
            .formatted(
                proxy.machine(), proxy.sqlPort(), proxy.httpPort(), preferred ? "" : " backup");
    String fixed = "  server " + proxy.name() + " " + where + "\n";
    return NetUtil.createByteArrayFromIpAddressString(proxy.machine()) != null
        ? fixed
        : fixed + "  server " + proxy.name() + ".dns " + where + " resolvers dns init-addr none\n";
  }
}
