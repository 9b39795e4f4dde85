package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.net.Address;
import turntable.net.Credentials;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.RpcException;
import turntable.net.Transport;

class DeploymentTest {
  private static final Method<String, String> ECHO = Method.of("echo", String.class, String.class);
  private static final String DESCRIPTION =
      """
      {"format": 1, "database": "ledger", "administrator": "admin", "endpoint_host": "sql.example", "endpoint_port": 5432, "console_port": 8080, "nodes": [
        {"name": "catalog-1", "role": "catalog", "host": "one.example", "port": 7000, "memory_mb": 512},
        {"name": "blob-1", "role": "blob", "host": "one.example", "port": 7001, "memory_mb": 512},
        {"name": "proxy-1", "role": "proxy", "host": "two.example", "port": 7000, "sql_port": 6432, "http_port": 9100, "memory_mb": 512}]}
      """;

  @TempDir Path directory;

  private Path deploy(String description, String name) throws Exception {
    Path file = Files.writeString(directory.resolve(name + ".json"), description);
    new Deployment(
            ClusterDirectory.readDescription(file), new ClusterDirectory(directory.resolve(name)))
        .write();
    return directory.resolve(name).resolve("machines");
  }

  private static String echo(Network server, Credentials credentials) {
    try (Network client = new Network(null, credentials)) {
      return Transport.await(
          client.call(server.address(), ECHO, "hello", Deadline.after(Duration.ofSeconds(30))));
    }
  }

  @Test
  void onlyThisClustersCertificatesGetIn() throws Exception {
    Credentials one =
        new ClusterDirectory(deploy(DESCRIPTION, "ours").resolve("one.example")).credentials();
    Credentials twoAfterRedeploying =
        new ClusterDirectory(deploy(DESCRIPTION, "ours").resolve("two.example")).credentials();
    Credentials foreign =
        new ClusterDirectory(deploy(DESCRIPTION, "theirs").resolve("two.example")).credentials();
    try (Network server = new Network(new Address("127.0.0.1", 0), one)) {
      server.serveBlocking(ECHO, text -> text);
      assertThat(echo(server, twoAfterRedeploying)).isEqualTo("hello");
      assertThatThrownBy(() -> echo(server, new Credentials(one.secret(), foreign.tls())))
          .isInstanceOf(RpcException.class);
      assertThatThrownBy(() -> echo(server, new Credentials(one.secret(), null)))
          .isInstanceOf(RpcException.class);
    }
  }

  @Test
  void machinesGetOnlyTheSecretsThatTheyNeed() throws Exception {
    Path machines = deploy(DESCRIPTION, "ours");
    assertThat(machines.resolve("one.example").toFile().list())
        .doesNotContain("password", "ca.key", "data")
        .contains("turntable-blob-1.service");
    assertThat(machines.resolve("two.example").toFile().list()).contains("password");
  }

  @Test
  void theLoadBalancerChecksEachProxyOnItsHttpPort() throws Exception {
    assertThat(deploy(DESCRIPTION, "ours").resolveSibling("haproxy.cfg"))
        .content()
        .contains("GET /accepting", "server proxy-1 two.example:6432 port 9100");
    assertThatThrownBy(() -> deploy(DESCRIPTION.replace("\"http_port\": 9100,", ""), "a"))
        .hasMessageContaining("proxy-1: http_port");
  }

  @Test
  void eachZonesLoadBalancerPrefersItsOwnProxies() throws Exception {
    String zoned =
        DESCRIPTION.replace(
            "{\"name\": \"proxy-1\",",
            """
            {"name": "proxy-2", "zone": "../far", "role": "proxy", "host": "three.example", "port": 7000,
             "sql_port": 6432, "http_port": 9100, "memory_mb": 512},
            {"name": "proxy-1", "zone": "near",
            """);
    Path machines = deploy(zoned, "ours");
    assertThat(machines.resolveSibling("haproxy-near.cfg"))
        .content()
        .contains("two.example:6432 port 9100\n", "three.example:6432 port 9100 backup\n");
    assertThat(machines.resolveSibling("haproxy-..%2Ffar.cfg"))
        .content()
        .contains("two.example:6432 port 9100 backup\n", "three.example:6432 port 9100\n");
    assertThat(machines.resolveSibling("haproxy.cfg")).content().doesNotContain(" backup");

    Path own =
        Files.copy(
            machines.resolveSibling("haproxy-near.cfg"),
            machines.resolveSibling("haproxy-own.cfg"));
    deploy(zoned.replace("near", "区".repeat(40)).replace("../far", "区".repeat(41)), "ours");
    assertThat(machines.resolveSibling("haproxy-near.cfg")).doesNotExist();
    assertThat(own).exists();
    assertThat(
            machines.resolveSibling(".").toFile().list((_, name) -> name.startsWith("haproxy-%E5")))
        .hasSize(2);
  }

  @Test
  void noDefaultTurnsASmallFaultIntoAnOutage() throws Exception {
    Path machines = deploy(DESCRIPTION, "ours");
    assertThat(machines.resolveSibling("haproxy.cfg"))
        .content()
        .contains(
            "maxconn 21000",
            "option tcpka",
            "init-addr libc,none",
            "server proxy-1.dns two.example:6432 port 9100 resolvers dns");
    assertThat(machines.resolve("two.example/turntable-proxy-1.service"))
        .content()
        .contains("StartLimitIntervalSec=0", "RestartSec=1");
  }

  @Test
  void aWrongSettingIsRefusedByName() {
    assertThatThrownBy(() ->
            deploy(DESCRIPTION.replace("\"console_port\"", "\"colour\": 1, \"console_port\""), "a"))
        .hasMessageContaining("colour");
    assertThatThrownBy(() -> deploy(DESCRIPTION.replace("6432", "99999"), "b"))
        .hasMessageContaining("proxy-1: sql_port");
    assertThatThrownBy(() -> deploy(DESCRIPTION.replace("two.example", "../two"), "c"))
        .hasMessageContaining("proxy-1: host");
    assertThatThrownBy(() -> deploy(DESCRIPTION.replace("\"format\": 1", "\"format\": 2"), "d"))
        .hasMessageContaining("format is 2");
  }
}
