package turntable.cli.monitor;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One page in Prometheus's text format. Label values come from enums and checked settings, so none
 * needs escaping.
 */
public final class Exposition {
  private static final String PREFIX = "turntable_";

  private final StringBuilder text = new StringBuilder();

  /** A name that ends in {@code _total} is a counter, and any other a gauge. */
  void value(String name, String help, Number value) {
    declare(name, help);
    sample(name, "", value);
  }

  void values(String name, String help, String label, Map<String, ? extends Number> values) {
    declare(name, help);
    new TreeMap<>(values)
        .forEach((key, value) -> sample(name, "{" + label + "=\"" + key + "\"}", value));
  }

  /** {@code counts} has an element for each bound, and one for the rest. */
  void histogram(String name, String help, List<Double> bounds, List<Long> counts, double sum) {
    declare(name, help, "histogram");
    long soFar = 0;
    for (int i = 0; i < counts.size(); i++) {
      soFar += counts.get(i);
      sample(
          name + "_bucket",
          "{le=\""
              + (i < bounds.size()
                  ? BigDecimal.valueOf(bounds.get(i)).stripTrailingZeros().toPlainString()
                  : "+Inf")
              + "\"}",
          soFar);
    }
    sample(name + "_sum", "", sum);
    sample(name + "_count", "", soFar);
  }

  private void declare(String name, String help) {
    declare(name, help, name.endsWith("_total") ? "counter" : "gauge");
  }

  private void declare(String name, String help, String type) {
    text.append(
        "# HELP " + PREFIX + name + " " + help + "\n# TYPE " + PREFIX + name + " " + type + "\n");
  }

  private void sample(String name, String labels, Number value) {
    text.append(PREFIX + name + labels + " " + value + "\n");
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
