package turntable.control.console;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.net.http.HttpResponse.BodyHandlers.discarding;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.sql.SQLException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SignInFloodTest {
  @Test
  void attemptsToSignInNeitherPileUpNorHoldOtherRequests() throws Exception {
    int port;
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    URI front = URI.create("http://127.0.0.1:" + port + "/");
    CompletableFuture<Void> loginsEnd = new CompletableFuture<>();
    Console.Login stuck =
        (_, _, _) -> {
          loginsEnd.join();
          throw new SQLException("refused", "28P01");
        };
    try (Console _ = new Console(port, stuck, () -> null);
        HttpClient client = HttpClient.newHttpClient()) {
      BlockingQueue<Integer> answers = new LinkedBlockingQueue<>();
      HttpRequest attempt =
          HttpRequest.newBuilder(front.resolve("/sign-in")).POST(ofString("user=a")).build();
      try {
        for (int i = 0; i < 100; i++) {
          var _ =
              client.sendAsync(attempt, discarding()).thenAccept(a -> answers.add(a.statusCode()));
        }
        assertThat(answers.poll(30, TimeUnit.SECONDS)).isEqualTo(503);
        assertThat(client.send(HttpRequest.newBuilder(front).build(), discarding()).statusCode())
            .isEqualTo(401);
      } finally {
        loginsEnd.complete(null);
      }
    }
  }
}
