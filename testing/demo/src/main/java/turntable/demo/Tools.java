package turntable.demo;

import turntable.bench.BenchCommand;
import turntable.bench.faults.FaultsCommand;
import turntable.cli.Main;
import turntable.cli.cluster.HeapGrowth;
import turntable.cli.cluster.TimeSlices;

/** The entry point that adds the load and fault commands to the product's own. */
public final class Tools {
  private Tools() {}

  public static void main(String[] arguments) {
    HeapGrowth.start();
    // A sender that waited out another thread's turn would count that against the server.
    TimeSlices.follow();
    Main.run(arguments, DemoCommand.class, BenchCommand.class, FaultsCommand.class);
  }
}
