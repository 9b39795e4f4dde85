package turntable.demo;

import turntable.bench.BenchCommand;
import turntable.bench.faults.FaultsCommand;
import turntable.cli.Main;
import turntable.cli.cluster.HeapGrowth;

/** The entry point that adds the load and fault commands to the product's own. */
public final class Tools {
  private Tools() {}

  public static void main(String[] arguments) {
    HeapGrowth.start();
    Main.run(arguments, DemoCommand.class, BenchCommand.class, FaultsCommand.class);
  }
}
