package turntable.sql.function;

import java.util.Map;
import turntable.sql.plan.Expr;
import turntable.sql.type.InetCodec;

/** The parts of an inet, and which networks lie in which. */
final class InetFunctions {
  private InetFunctions() {}

  static void register(Registry r) {
    r.add("host(inet): text", a -> InetCodec.host(a.bytes(0)));
    r.add("masklen(inet): int4", a -> (long) InetCodec.maskLength(a.bytes(0)));
    r.add("family(inet): int4", a -> (long) InetCodec.family(a.bytes(0)));
    Map.of(
            "<<",
            Expr.Comparison.GREATER,
            "<<=",
            Expr.Comparison.GREATER_OR_EQUAL,
            ">>",
            Expr.Comparison.LESS,
            ">>=",
            Expr.Comparison.LESS_OR_EQUAL)
        .forEach((symbol, masks) ->
            r.add(
                symbol + "(inet, inet): bool",
                a ->
                    InetCodec.overlap(a.bytes(0), a.bytes(1))
                        && masks.holds(
                            InetCodec.maskLength(a.bytes(0)) - InetCodec.maskLength(a.bytes(1)))));
    r.add("&&(inet, inet): bool", a -> InetCodec.overlap(a.bytes(0), a.bytes(1)));
  }
}
