package turntable.proxy.dispatch.retry;

import org.jspecify.annotations.Nullable;

/**
 * What one try at some work gives back to {@link Reruns}. A try that has lost a race throws a
 * {@link RerunException} from wherever it is, and any other exception refuses the work.
 */
public sealed interface Attempt<T extends @Nullable Object> {
  record Done<T extends @Nullable Object>(T result) implements Attempt<T> {}

  /** It has changed nothing, but has got further: it holds a lock that it lacked, for example. */
  record Again<T extends @Nullable Object>() implements Attempt<T> {}
}
