package turntable.cli;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.HeapGrowth;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.MemberStop;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.NodeLauncher;
import turntable.cli.cluster.NodeProcess;
import turntable.cli.cluster.TimeSlices;
import turntable.cli.rehearsal.Director;
import turntable.cli.rehearsal.Rehearsal;
import turntable.net.Cores;

@Command(name = "node", description = "Start, stop or run one node.")
final class NodeCommand {
  @Command(
      name = "start",
      description = "Start one stopped node again, whatever its data directory now holds.")
  int start(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    LocalCluster cluster = where.cluster();
    NodeDescription node = cluster.description().node(name);
    if (!cluster.start(node)) {
      System.out.println(name + " is running, and waits for the catalog's members.");
    } else if (cluster.awaitRefill(
        node,
        () ->
            System.out.println(
                name + " is checking its files, and copying those that it lacks."))) {
      System.out.println(name + " is up.");
    } else {
      System.out.println(
          name
              + " is running, and waits for other blob nodes or for room on its disk. It may lack files, so replace no other disk.");
    }
    return 0;
  }

  @Command(
      name = "stop",
      description = "Stop one node, once it has handed over its locks and finished its work.")
  int stop(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin DirectoryOption where,
      @Option(
              names = "--wait",
              paramLabel = "SECONDS",
              defaultValue = "120",
              description = "Kill it after this long; ${DEFAULT-VALUE} by default.")
          int seconds,
      // Lets a script stop a member whatever the others' state. Off, since the cluster may then
      // need a forced recovery. Turn it on to take a machine away for good, or in a drill. See
      // journal/decisions/switches.md.
      @Option(
              names = "--force",
              description =
                  "Stop a catalog member even if its start would not bring the cluster back.")
          boolean force)
      throws IOException {
    LocalCluster cluster = where.cluster();
    NodeDescription node = cluster.description().node(name);
    if (!force) {
      MemberStop.check(cluster, node, System.out::println);
    }
    cluster.stop(List.of(node), _ -> true, Duration.ofSeconds(seconds), System.out::println);
    System.out.println(
        cluster.nodes().contains(node)
            ? name + " is down."
            : name + " belongs on " + node.machine() + ". Stop it there.");
    return 0;
  }

  @Command(
      name = "cut",
      description =
          "End a node's replaced processes now, with the work and the connections that they still have.")
  int cut(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    LocalCluster cluster = where.cluster();
    cluster.cutShort(cluster.description().node(name));
    System.out.println(name + " has no replaced process left on this machine.");
    return 0;
  }

  @Command(
      name = "command",
      hidden = true,
      description = "Print the node's command line for this machine, with a NUL after each word.")
  int command(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    LocalCluster cluster = where.cluster();
    NodeLauncher.command(
            where.directory(), cluster.description().node(name), cluster.nodes().size())
        .forEach(word -> System.out.print(word + "\0"));
    System.out.flush();
    return 0;
  }

  @Command(name = "run", hidden = true, description = "Be the node, in this process.")
  int run(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin DirectoryOption where,
      @Option(
              names = LocalCluster.STAND_BY,
              description = "Replace the running process when a line comes.")
          boolean standBy)
      throws IOException {
    // Where processors are short, more switches only add to the work.
    if (Cores.oneToSpare()) {
      TimeSlices.follow();
    }
    ClusterDirectory directory = where.directory();
    NodeDescription self = directory.description().node(name);

    Runnable warmUp =
        () -> {
          HeapGrowth.start();
          Rehearsal.attend(directory, self);
        };
    NodeProcess process = new NodeProcess(directory, self);
    if (standBy) {
      process.replace(warmUp, System.in);
    } else {
      process.run(warmUp);
    }
    return 0;
  }

  @Command(
      name = "direct",
      hidden = true,
      description = "Direct a rehearsal, until it is over or the standard input ends.")
  int direct(@Parameters(paramLabel = "SECONDS") int seconds, @Mixin DirectoryOption where)
      throws IOException, SQLException {
    Director.direct(where.directory().root(), Duration.ofSeconds(seconds));
    return 0;
  }
}
