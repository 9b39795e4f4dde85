package turntable.net;

import java.util.List;

/** Whose work goes first when a node is full. The highest is declared first. */
public enum Priority {
  HIGH,
  NORMAL,
  LOW;

  public static final List<Priority> HIGHEST_FIRST = List.of(values());

  public boolean isAbove(Priority other) {
    return compareTo(other) < 0;
  }
}
