package turntable.system.simulation;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Runs a range of seeds, in a JVM that has the {@link Agent}. It prints each broken promise, what
 * took place in all, and a fingerprint of the last run.
 */
public final class Seeds {
  private Seeds() {}

  public static void main(String[] arguments) {
    play(arguments, Run::stormy);
  }

  static void play(String[] arguments, LongFunction<Run.Report> run) {
    long first = Long.parseLong(arguments[0]);
    long count = Long.parseLong(arguments[1]);
    Map<String, Long> counts = new TreeMap<>();
    long fingerprint = 0;
    int failures = 0;
    for (long seed = first; seed < first + count; seed++) {
      Run.Report report = run.apply(seed);
      report.counts().forEach((what, times) -> counts.merge(what, times, Long::sum));
      fingerprint = report.fingerprint();
      if (!report.broken().isEmpty()) {
        failures++;
        System.out.print("seed " + seed + ": " + report.broken());
      }
    }
    System.out.println(failures + " of " + count + " seeds failed: " + counts);
    System.out.println("fingerprint " + fingerprint);
  }
}
