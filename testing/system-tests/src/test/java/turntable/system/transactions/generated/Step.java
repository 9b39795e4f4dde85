package turntable.system.transactions.generated;

/** One line of a script. */
sealed interface Step permits Statement, Step.Flip, Step.Crash, Step.GoOn {
  /** A planned flip, or a forced one. PostgreSQL has no counterpart. */
  record Flip(String table, String engine, boolean force) implements Step {
    @Override
    public String toString() {
      return (force ? "force " : "flip ") + table + " " + engine;
    }
  }

  /** Every engine node dies and starts again. */
  record Crash() implements Step {
    @Override
    public String toString() {
      return "crash";
    }
  }

  /** The statement at the {@link Gate}, if there is one, goes on. */
  record GoOn() implements Step {
    @Override
    public String toString() {
      return "go on";
    }
  }

  static Step parse(String line) {
    String[] words = line.strip().split(" ", -1);
    return switch (words[0]) {
      case "flip", "force" -> new Flip(words[1], words[2], words[0].equals("force"));
      case "go" -> new GoOn();
      case "crash" -> new Crash();
      default -> new Statement(line.charAt(0) - '0', line.substring(2).strip());
    };
  }
}
