package turntable.adoption;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.io.InputDecorator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.Reader;
import java.net.URI;
import java.util.function.Supplier;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.ImmutableHTTPRequest;
import turntable.lake.source.ChargedJson;
import turntable.parquet.Holding;
import turntable.parquet.Host;
import turntable.sql.SqlException;

/** Counts a catalog's answers as they arrive. Iceberg's client shows them only to its parser. */
final class ChargedAnswers extends InputDecorator {
  private static final ScopedValue<Host> HOST = ScopedValue.newInstance();

  private ChargedAnswers() {}

  /** The client's own parser, which it gives away only with a request, with this in front. */
  static ObjectMapper mapper() {
    ObjectMapper own =
        ImmutableHTTPRequest.builder()
            .baseUri(URI.create(""))
            .method(HTTPRequest.HTTPMethod.GET)
            .path("")
            .build()
            .mapper();
    JsonFactory charging =
        new JsonFactoryBuilder(own.getFactory()).inputDecorator(new ChargedAnswers()).build();
    return own.copyWith(charging);
  }

  /** Charges the answers to this thread's request until they are parsed. */
  static <T> T to(Host host, Supplier<T> request) {
    Holding memory = new Holding(host);
    try {
      return ScopedValue.where(HOST, memory).call(request::get);
    } catch (RuntimeException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof SqlException refusal) {
          throw refusal;
        }
      }
      throw e;
    } finally {
      memory.resize(0);
    }
  }

  @Override
  public InputStream decorate(IOContext context, InputStream text) {
    return HOST.isBound() ? new ChargedJson(text, HOST.get()) : text;
  }

  @Override
  public InputStream decorate(IOContext context, byte[] text, int start, int length) {
    return decorate(context, new ByteArrayInputStream(text, start, length));
  }

  @Override
  public Reader decorate(IOContext context, Reader text) {
    return text;
  }
}
