package turntable.net;

import turntable.net.codec.Codec;

/**
 * One kind of request, named on the wire by a hash of its name.
 *
 * @param ordered whether it keeps its order with those of other threads; see {@link #perLoop}
 */
public record Method<Q, R>(String name, Codec<Q> request, Codec<R> reply, boolean ordered) {
  public Method(String name, Codec<Q> request, Codec<R> reply) {
    this(name, request, reply, true);
  }

  /** The request or reply of a method that has none. */
  public record Nothing() {}

  public static final Nothing NOTHING = new Nothing();

  public static <Q, R> Method<Q, R> of(String name, Class<Q> request, Class<R> reply) {
    return new Method<>(name, Codec.tagged(request), Codec.tagged(reply));
  }

  /**
   * The same method, sent over a connection of the caller's {@link Loop}, so that neither request
   * nor reply wakes another thread. It keeps its order only with such requests of the same job or
   * transaction.
   */
  public Method<Q, R> perLoop() {
    return new Method<>(name, request, reply, false);
  }
}
