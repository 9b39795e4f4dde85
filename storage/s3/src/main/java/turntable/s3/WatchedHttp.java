package turntable.s3;

import java.io.IOException;
import java.util.Locale;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Carries the SDK's requests over Apache's client, and tells their {@link Progress}. The SDK's own
 * adapter cannot limit the send buffer, so megabytes of an upload would travel unseen.
 */
final class WatchedHttp implements SdkHttpClient {
  /** One upload sends at least this much in each round trip. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  private static final int MAX_CONNECTIONS = 256;
  private static final Timeout CONNECT_WAIT = Timeout.ofSeconds(2);

  /** Only a backstop: {@link Attempts} gives up sooner. */
  private static final Timeout READ_WAIT = Timeout.ofMinutes(1);

  /** Servers and gateways drop idle connections, some of them silently. */
  private static final TimeValue MAX_IDLE = TimeValue.ofSeconds(20);

  private final CloseableHttpClient http =
      HttpClients.custom()
          .setConnectionManager(
              PoolingHttpClientConnectionManagerBuilder.create()
                  .setMaxConnTotal(MAX_CONNECTIONS)
                  .setMaxConnPerRoute(MAX_CONNECTIONS)
                  .setDefaultSocketConfig(
                      SocketConfig.custom()
                          .setSndBufSize(SEND_BUFFER_BYTES)
                          .setSoTimeout(READ_WAIT)
                          .build())
                  .setDefaultConnectionConfig(
                      ConnectionConfig.custom().setConnectTimeout(CONNECT_WAIT).build())
                  .build())
          .setRoutePlanner(new DefaultRoutePlanner(null))
          .setDefaultRequestConfig(
              RequestConfig.custom()
                  .setProtocolUpgradeEnabled(false)
                  .setAuthenticationEnabled(false)
                  .build())
          .evictIdleConnections(MAX_IDLE)
          .disableAutomaticRetries()
          .disableRedirectHandling()
          .disableContentCompression()
          .disableCookieManagement()
          .build();

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest asked) {
    Progress progress = Progress.CURRENT.get();
    HttpUriRequestBase request =
        new HttpUriRequestBase(asked.httpRequest().method().name(), asked.httpRequest().getUri());
    asked
        .httpRequest()
        .forEachHeader((name, values) -> values.forEach(value -> request.addHeader(name, value)));
    // The client takes the length from the body.
    request.removeHeaders(HttpHeaders.CONTENT_LENGTH);
    long length =
        asked
            .httpRequest()
            .firstMatchingHeader(HttpHeaders.CONTENT_LENGTH)
            .map(Long::parseLong)
            .orElse(0L);
    asked
        .contentStreamProvider()
        .ifPresent(body ->
            request.setEntity(
                new InputStreamEntity(progress.ofUpload(body.newStream()), length, null)));
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        ClassicHttpResponse answer = http.executeOpen(null, request, null);
        SdkHttpResponse.Builder head = SdkHttpResponse.builder().statusCode(answer.getCode());
        // HTTP gives a name's case no meaning, but the SDK keeps it in the keys of metadata.
        for (Header header : answer.getHeaders()) {
          head.appendHeader(header.getName().toLowerCase(Locale.ROOT), header.getValue());
        }
        HttpEntity body = answer.getEntity();
        return HttpExecuteResponse.builder()
            .response(head.build())
            .responseBody(
                body == null
                    ? null
                    : AbortableInputStream.create(progress.ofDownload(body.getContent()), this))
            .build();
      }

      @Override
      public void abort() {
        request.cancel();
      }
    };
  }

  @Override
  public void close() {
    http.close(CloseMode.IMMEDIATE);
  }
}
