"""An HTTP relay on loopback that passes on one POST at a time."""
import contextlib
import http.client
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import HOST


@contextlib.contextmanager
def relay(port: int, target_port: int) -> Iterator[None]:
    turn = threading.Lock()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with turn if self.command == "POST" else contextlib.nullcontext():
                with contextlib.closing(http.client.HTTPConnection(HOST, target_port)) as target:
                    target.request(self.command, self.path, body, {"Content-Type": "application/json"})
                    answer = target.getresponse()
                    content = answer.read()
            self.send_response_only(answer.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def handle(self) -> None:
            # Clients are killed.
            with contextlib.suppress(ConnectionError):
                super().handle()

        do_GET = do_HEAD = do_POST = forward

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server((HOST, port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
