package turntable.demo;

import turntable.cli.cluster.HeapGrowth;
import turntable.bench.BenchCommand;
import turntable.bench.faults.FaultsCommand;
import turntable.cli.Main;

/** The entry point that adds the load and fault commands to the product's own. */
public final class Tools {
  private Tools() {}

  public static void main(String[] arguments) {
    HeapGrowth.start();
    Main.run(arguments, DemoCommand.class, BenchCommand.class, FaultsCommand.class);
  }
}
