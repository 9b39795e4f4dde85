"""What a scenario is given: a folder, ports, a seed, clusters that end with the run, and threads for its clients."""
import contextlib
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from random import Random

from cluster import Cluster
from record import Record, now
from session import Session

PORTS_PER_CLUSTER = 100
LONGEST_STEP_SECONDS = 45

Step = Callable[[], object]


class Run(contextlib.ExitStack):
    """`cluster` has yet to be created. Use `callback` for anything else that must end with the run."""

    def __init__(self, launcher: str, port: int, folder: Path, seconds: int, seed: int) -> None:
        super().__init__()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.launcher, self.port, self.folder, self.seconds, self.seed = launcher, port, folder, seconds, seed
        self.record = Record(folder / "record.jsonl")
        self.callback(self.record.save)
        self.cluster = Cluster(launcher, folder / "cluster", port)
        self.callback(self.cluster.destroy)

    def random(self, purpose: object) -> Random:
        return Random(f"{self.seed}/{purpose}")

    def session(self, number: int = 0, style: str = "literals", **login: str) -> Session:
        """Numbers take turns among the proxies."""
        proxies = self.cluster.names("proxy")
        return Session(self.record, self.cluster.login(proxies[number % len(proxies)], **login), style)

    @contextlib.contextmanager
    def second_cluster(self, name: str) -> Iterator[Cluster]:
        cluster = Cluster(self.launcher, self.folder / name, self.port + PORTS_PER_CLUSTER)
        try:
            yield cluster
        finally:
            cluster.destroy()

    @contextlib.contextmanager
    def repeating(self, steps: Iterable[Step]) -> Iterator[None]:
        """Repeats each step on a thread of its own until the block ends. One that raises or hangs fails the run."""
        stop, failures = threading.Event(), []

        def repeat(step: Step) -> None:
            try:
                while not stop.is_set():
                    step()
            except Exception as failure:
                failures.append(failure)

        threads = [threading.Thread(target=repeat, args=[step], daemon=True) for step in steps]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            stop.set()
        deadline = now() + LONGEST_STEP_SECONDS
        for thread in threads:
            thread.join(max(0, deadline - now()))
        if failures:
            raise failures[0]
        if any(thread.is_alive() for thread in threads):
            raise TimeoutError(f"a client has had no answer for {LONGEST_STEP_SECONDS} seconds")

    def play_for(self, seconds: float, steps: Iterable[Step]) -> None:
        with self.repeating(steps):
            time.sleep(seconds)
