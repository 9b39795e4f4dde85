package turntable.bench.work;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * One generator's part of the load, when several machines make it. Each owns some of the tables and
 * sends all their statements, so it knows every write that its answers must show.
 *
 * @param number counted from one
 */
public record Share(int number, int of) {
  public static final Share WHOLE = new Share(1, 1);

  public Share {
    if (number < 1 || number > of) {
      throw new IllegalArgumentException("a share is K/N, with K from 1 to N");
    }
  }

  public static Share parse(String text) {
    String[] numbers = text.split("/", -1);
    if (numbers.length != 2) {
      throw new IllegalArgumentException("a share is K/N, such as 2/8");
    }
    return new Share(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** The last does, since the first has the busiest table. */
  public boolean sendsPayments() {
    return number == of;
  }

  /** Deals out the items, heaviest first, each to the share that has the least so far. */
  <T> List<T> take(List<T> items, ToDoubleFunction<T> weight, double weightOfPayments) {
    double[] loads = new double[of];
    loads[of - 1] = weightOfPayments;
    List<T> own = new ArrayList<>();
    for (T item : items.stream().sorted(Comparator.comparingDouble(weight).reversed()).toList()) {
      int lightest = 0;
      for (int share = 1; share < of; share++) {
        lightest = loads[share] < loads[lightest] ? share : lightest;
      }
      loads[lightest] += weight.applyAsDouble(item);
      if (lightest == number - 1) {
        own.add(item);
      }
    }
    return own;
  }
}
