package turntable.control.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** A browser's request. {@code fields} are a POST's form, or else the query string's. */
record WebRequest(
    String path,
    boolean post,
    boolean fromElsewhere,
    Map<String, String> fields,
    Map<String, String> cookies) {
  private static final int MAX_FORM_BYTES = 1 << 16;

  static WebRequest read(HttpExchange exchange) throws IOException {
    boolean post = exchange.getRequestMethod().equals("POST");
    byte[] form = exchange.getRequestBody().readNBytes(MAX_FORM_BYTES + 1);
    if (form.length > MAX_FORM_BYTES) {
      throw new IllegalArgumentException("the form is too large");
    }
    String encoded =
        post
            ? new String(form, UTF_8)
            : Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    String origin = exchange.getRequestHeaders().getFirst("Origin");
    return new WebRequest(
        exchange.getRequestURI().getPath(),
        post,
        origin != null && !origin.equals("http://" + exchange.getRequestHeaders().getFirst("Host")),
        new QueryStringDecoder(encoded, false)
            .parameters().entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, field -> field.getValue().getFirst())),
        exchange.getRequestHeaders().getOrDefault("Cookie", List.of()).stream()
            .flatMap(header -> ServerCookieDecoder.LAX.decodeAll(header).stream())
            .collect(Collectors.toMap(Cookie::name, Cookie::value, (first, _) -> first)));
  }

  String field(String name) {
    return fields.getOrDefault(name, "");
  }
}
