package turntable.sql.bind;

import java.util.List;
import java.util.function.BinaryOperator;

/**
 * Keeps long runs of an associative operation shallow, so that nothing downstream runs out of
 * stack.
 */
final class Trees {
  private Trees() {}

  static <T> T balanced(List<T> operands, BinaryOperator<T> combine) {
    if (operands.size() == 1) {
      return operands.getFirst();
    }
    int half = (operands.size() + 1) / 2;
    return combine.apply(
        balanced(operands.subList(0, half), combine),
        balanced(operands.subList(half, operands.size()), combine));
  }
}
