package turntable.cli;

import java.io.IOException;

/** Runs an action when the process ends, as on Ctrl-C or SIGTERM. */
public final class AtExit {
  public interface Action {
    void run() throws IOException;
  }

  private AtExit() {}

  public static void run(Action action) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              try {
                action.run();
              } catch (IOException e) {
                System.err.println("turntable: " + e);
              } catch (IllegalStateException e) {
                System.err.println("turntable: " + e.getMessage());
              }
            }));
  }
}
