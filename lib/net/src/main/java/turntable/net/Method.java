package turntable.net;

/** One kind of request, named on the wire by a hash of its name. */
public record Method<Q, R>(String name, Codec<Q> request, Codec<R> reply) {
  /** The request or reply of a method that has none. */
  public record Nothing() {}

  public static final Nothing NOTHING = new Nothing();

  public static <Q, R> Method<Q, R> of(String name, Class<Q> request, Class<R> reply) {
    return new Method<>(name, Codec.of(request), Codec.of(reply));
  }
}
