package turntable.system.simulation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * For a class {@link InVirtualTime}: a thread often stalls at a step that seldom runs, as in the
 * handling of a failure. Even chances would hardly ever open a narrow race there.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
public @interface StallsInRareCode {}
