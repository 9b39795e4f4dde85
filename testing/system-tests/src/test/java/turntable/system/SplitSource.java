package turntable.system;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.params.provider.AnnotationBasedArgumentsProvider;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.ArgumentsSource;
import org.junit.jupiter.params.support.ParameterDeclarations;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Like JUnit's MethodSource, but each {@link Part} of the class gets only its share of the list.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@InEveryPart
@ArgumentsSource(SplitSource.Provider.class)
public @interface SplitSource {
  /** A static method that returns the same list in every JVM. */
  String value();

  final class Provider extends AnnotationBasedArgumentsProvider<SplitSource> {
    @Override
    protected Stream<Arguments> provideArguments(
        ParameterDeclarations parameters, ExtensionContext context, SplitSource source) {
      Method list =
          ReflectionSupport.findMethod(context.getRequiredTestClass(), source.value())
              .orElseThrow();
      return Part.ofThisRun().shareOf((List<?>) ReflectionSupport.invokeMethod(list, null)).stream()
          .map(each -> Arguments.of(each));
    }
  }
}
