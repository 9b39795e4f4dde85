package turntable.system;

import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.List;
import org.junit.platform.commons.annotation.Testable;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestDescriptor;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;

/** Gives each test method to one {@link Part}, unless it is {@link InEveryPart}. */
public final class PartFilter implements PostDiscoveryFilter {
  @Override
  public FilterResult apply(TestDescriptor test) {
    return FilterResult.includedIf(
        !(test.getSource().orElse(null) instanceof MethodSource source)
            || isInEveryPart(source.getJavaMethod())
            || Part.ofThisRun()
                .shareOf(testsOfOnePart(source.getJavaClass()))
                .contains(source.getJavaMethod()));
  }

  private static List<Method> testsOfOnePart(Class<?> type) {
    return AnnotationSupport.findAnnotatedMethods(
            type, Testable.class, HierarchyTraversalMode.TOP_DOWN)
        .stream()
        .filter(method -> !isInEveryPart(method))
        .sorted(Comparator.comparing(Method::toString))
        .toList();
  }

  private static boolean isInEveryPart(Method method) {
    return AnnotationSupport.isAnnotated(method, InEveryPart.class);
  }
}
