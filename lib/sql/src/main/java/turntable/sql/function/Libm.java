package turntable.sql.function;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * A function of the C maths library, linked when first called. PostgreSQL calls that library, and
 * the JDK's own versions often differ from it in the last digit.
 */
final class Libm {
  private final String name;
  private volatile @Nullable MethodHandle handle;

  Libm(String name) {
    this.name = name;
  }

  double apply(double x) {
    try {
      return (double) linked(1).invokeExact(x);
    } catch (Throwable e) {
      throw failure(e);
    }
  }

  double apply(double x, double y) {
    try {
      return (double) linked(2).invokeExact(x, y);
    } catch (Throwable e) {
      throw failure(e);
    }
  }

  @SuppressWarnings("restricted")
  private MethodHandle linked(int arguments) {
    MethodHandle linked = handle;
    if (linked == null) {
      Linker linker = Linker.nativeLinker();
      FunctionDescriptor signature =
          FunctionDescriptor.of(
              ValueLayout.JAVA_DOUBLE,
              Collections.nCopies(arguments, ValueLayout.JAVA_DOUBLE).toArray(ValueLayout[]::new));
      linked = linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
      handle = linked;
    }
    return linked;
  }

  private IllegalStateException failure(Throwable cause) {
    return new IllegalStateException("cannot call " + name + " in the C maths library", cause);
  }
}
