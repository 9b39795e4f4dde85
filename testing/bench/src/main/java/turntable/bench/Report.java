package turntable.bench;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of a run. Times are in milliseconds; an infinite one is a statement that was never
 * served.
 */
public record Report(
    long seed,
    List<Phase> phases,
    Waits nearFlips,
    Waits paymentsNearFlips,
    List<Double> moveSeconds,
    Waits jobs,
    double longestWait,
    long statements,
    long wrong,
    long failed,
    long refused,
    long inDoubt,
    long unserved,
    List<String> examples) {
  public record Waits(long count, double p50, double p99, double p999, double worst) {
    String line(String label) {
      return String.format(
          Locale.ROOT,
          "  %-26s %,11d %9.2f %9.2f %9.2f %9.1f%n",
          label,
          count,
          p50,
          p99,
          p999,
          worst);
    }
  }

  /**
   * The whole payments of a phase.
   *
   * @param unpaid those that were declined, or whose key had been used
   * @param rate of the commits that were answered in it
   */
  public record Payments(Waits paid, Waits unpaid, Waits lateness, double rate) {}

  /**
   * One timed stretch of the run.
   *
   * @param rate of the statements that fell due in it
   * @param servedRate of those that were answered in it
   * @param lateness the generator's own part of the short statements' waits
   * @param shortByDriver of the connections on which the driver sent everything
   */
  public record Phase(
      String name,
      double seconds,
      double rate,
      double servedRate,
      Waits lateness,
      Waits shortStatements,
      Waits shortByDriver,
      Waits reads,
      Waits writes,
      Waits dashboards,
      Waits catalog,
      Payments payments) {
    boolean hasRawClients() {
      return shortByDriver.count() < shortStatements.count();
    }

    String summary() {
      String byDriver =
          hasRawClients()
              ? String.format(
                  Locale.ROOT,
                  "; %.2f ms on the real driver's connections, as the others sent its bytes for reads and dashboards themselves",
                  shortByDriver.p99())
              : "";
      return summary("Short", shortStatements, byDriver, lateness)
          + summary(
              "Payments'",
              payments.paid(),
              String.format(Locale.ROOT, " at %,.0f commits/s", payments.rate()),
              payments.lateness());
    }

    private String summary(String label, Waits waits, String pace, Waits late) {
      if (waits.count() == 0) {
        return "";
      }
      return String.format(
          Locale.ROOT,
          "%s p99, %s: %.2f ms%s%s%n",
          label,
          name.toLowerCase(Locale.ROOT),
          waits.p99(),
          pace,
          late.p99() > waits.p99() / 5
              ? String.format(
                  Locale.ROOT,
                  " (the generator itself was late by %.2f ms, over a fifth of that)",
                  late.p99())
              : "");
    }
  }

  /**
   * Nothing was wrong or lost, and every statement got an answer or an error that the promises
   * allow.
   */
  public boolean passed() {
    return wrong == 0 && failed == 0 && unserved == 0;
  }

  public String text() {
    StringBuilder text =
        new StringBuilder(
            String.format(
                "%-28s %11s %9s %9s %9s %9s%n",
                "Waits in ms", "statements", "p50", "p99", "p99.9", "worst"));
    for (Phase phase : phases) {
      text.append(
          String.format(
              Locale.ROOT,
              "%s: %.0f s at %,.0f/s, with %,.0f/s served%n",
              phase.name(),
              phase.seconds(),
              phase.rate(),
              phase.servedRate()));
      Map<String, Waits> lines = new LinkedHashMap<>();
      lines.put("short reads", phase.reads());
      lines.put("short writes", phase.writes());
      if (phase.hasRawClients()) {
        lines.put("short, real driver only", phase.shortByDriver());
      }
      lines.put("dashboards", phase.dashboards());
      lines.put("catalog queries", phase.catalog());
      lines.put("payments", phase.payments().paid());
      lines.put("payments not saved", phase.payments().unpaid());
      lines.put("generator's lateness", phase.lateness());
      lines.forEach((label, waits) -> text.append(waits.count() == 0 ? "" : waits.line(label)));
    }
    text.append(String.format("Whole run, seed %d%n", seed))
        .append(jobs.count() == 0 ? "" : jobs.line("long jobs"));
    if (!moveSeconds.isEmpty()) {
      text.append(nearFlips.line("short, within 1 s of flip"));
      text.append(
          paymentsNearFlips.count() == 0 ? "" : paymentsNearFlips.line("payments, likewise"));
      text.append(
          String.format(
              Locale.ROOT,
              "Moves of every table: %d, the first in %.1f s%s%n",
              moveSeconds.size(),
              moveSeconds.getFirst(),
              moveSeconds.size() > 1
                  ? String.format(Locale.ROOT, ", back in %.1f s", moveSeconds.get(1))
                  : ""));
    }
    text.append(
        String.format(
            Locale.ROOT,
            "Longest wait for an answer or a lost connection: %.1f ms%n",
            longestWait));
    examples.forEach(example -> text.append(example).append('\n'));
    phases.forEach(phase -> text.append(phase.summary()));
    return text
        + String.format(
            Locale.ROOT,
            "%s: %,d statements checked and every table audited; %d wrong or lost, %d failed, %d unserved, %d refusals retried, %d in doubt",
            passed() ? "PASSED" : "FAILED",
            statements,
            wrong,
            failed,
            unserved,
            refused,
            inDoubt);
  }
}
