package turntable.sql.function;

import java.math.BigInteger;
import java.util.List;
import java.util.function.LongBinaryOperator;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.type.Integers;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Integer arithmetic, which raises an error where Java would wrap around. */
final class IntegerFunctions {
  private IntegerFunctions() {}

  static void register(Registry r) {
    for (TypeKind kind : List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8)) {
      String type = Types.catalogName(SqlType.of(kind));
      String unary = "(T): T".replace("T", type);
      String binary = "(T, T): T".replace("T", type);
      String shift = "(T, int4): T".replace("T", type);
      int shiftMask = kind == TypeKind.INT8 ? 63 : 31;
      r.add("+" + binary, Intrinsic.ADD, checked(kind, Math::addExact));
      r.add("-" + binary, Intrinsic.SUBTRACT, checked(kind, Math::subtractExact));
      r.add("*" + binary, Intrinsic.MULTIPLY, checked(kind, Math::multiplyExact));
      r.add(
          "/" + binary, Intrinsic.DIVIDE, checked(kind, (x, y) -> Math.divideExact(x, divisor(y))));
      r.add("% or mod" + binary, Intrinsic.MODULO, checked(kind, (x, y) -> x % divisor(y)));
      r.add("-" + unary, Intrinsic.NEGATE, checked(kind, (x, _) -> Math.negateExact(x)));
      r.add("+" + unary, a -> a.get(0));
      r.add("abs or @" + unary, checked(kind, (x, _) -> Math.absExact(x)));
      r.add("&" + binary, a -> a.int8(0) & a.int8(1));
      r.add("|" + binary, a -> a.int8(0) | a.int8(1));
      r.add("#" + binary, a -> a.int8(0) ^ a.int8(1));
      r.add("~" + unary, a -> ~a.int8(0));
      r.add("<<" + shift, a -> wrap(a.int8(0) << (a.int4(1) & shiftMask), kind));
      r.add(">>" + shift, a -> a.int8(0) >> (a.int4(1) & shiftMask));
      if (kind != TypeKind.INT2) {
        r.add("gcd" + binary, checked(kind, IntegerFunctions::gcd));
        r.add(
            "lcm" + binary,
            checked(
                kind,
                (x, y) ->
                    x == 0 || y == 0 ? 0 : Math.absExact(Math.multiplyExact(x / gcd(x, y), y))));
      }
    }
    r.add("to_hex(int4): text", a -> Integer.toHexString(a.int4(0)));
    r.add("to_hex(int8): text", a -> Long.toHexString(a.int8(0)));
  }

  private static Registry.Implementation checked(TypeKind kind, LongBinaryOperator operation) {
    return a -> {
      try {
        return Integers.check(operation.applyAsLong(a.int8(0), a.int8Or(1, 0)), kind);
      } catch (ArithmeticException e) {
        throw Integers.outOfRange(kind);
      }
    };
  }

  private static long divisor(long value) {
    if (value == 0) {
      throw Errors.divisionByZero();
    }
    return value;
  }

  private static long gcd(long x, long y) {
    return BigInteger.valueOf(x).gcd(BigInteger.valueOf(y)).longValueExact();
  }

  private static long wrap(long value, TypeKind kind) {
    int spare = Long.SIZE - Byte.SIZE * Integers.width(kind);
    return value << spare >> spare;
  }
}
