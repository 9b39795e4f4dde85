package turntable.client;

import java.io.Console;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A line of progress on standard error: redrawn on a terminal, and printed every few seconds
 * otherwise.
 */
public final class Progress {
  private static final int BAR = 24;

  private final boolean terminal =
      Stream.ofNullable(System.console()).anyMatch(Console::isTerminal);
  private final long gapNanos = TimeUnit.MILLISECONDS.toNanos(terminal ? 200 : 10_000);
  private String label = "";
  private long startedAt;
  private long shownAt;
  private boolean finished;

  public synchronized void show(String step, long done, long total, String detail) {
    if (total == 0) {
      return;
    }
    long now = System.nanoTime();
    if (!step.equals(label)) {
      label = step;
      startedAt = now;
      shownAt = now - gapNanos;
      finished = false;
    }
    if (finished || (done < total && now - shownAt < gapNanos)) {
      return;
    }
    finished = done >= total;
    shownAt = now;
    int filled = finished ? BAR : (int) (done * BAR / total);
    String line =
        String.format(
            Locale.ROOT,
            "%-18s [%s%s] %,d/%,d  %d s  %s",
            step,
            "#".repeat(filled),
            ".".repeat(BAR - filled),
            done,
            total,
            TimeUnit.NANOSECONDS.toSeconds(now - startedAt),
            detail);
    System.err.print(terminal ? "\r" + line + "\033[K" + (finished ? "\n" : "") : line + "\n");
  }
}
