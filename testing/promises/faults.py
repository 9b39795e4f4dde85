"""Steps that disturb a cluster: faults of its nodes, and flips of its tables."""
import signal
import time

from record import now
from run_state import Run, Step


def strikes(run: Run, roles: list[str]) -> Step:
    """Each step kills, stops or freezes one node, and brings it back. Every role is struck before any is again."""
    random, cluster, deck = run.random("faults"), run.cluster, []

    def strike() -> None:
        time.sleep(random.uniform(1, 3))
        if not deck:
            deck.extend(random.sample(roles, len(roles)))
        victims = [random.choice(cluster.names(deck.pop()))]
        number = random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP, signal.SIGTERM])
        start, seconds = now(), random.uniform(0.3, 4)
        if number == signal.SIGSTOP:
            cluster.send(victims, number)
            time.sleep(seconds)
            cluster.send(victims, signal.SIGCONT)
        else:
            cluster.end(victims, number)
            cluster.start(victims)
        run.record.note("fault", start, signal=number.name, nodes=victims)

    return strike


def flips(run: Run, tables: list[str], pause: float, forced: float = 0) -> Step:
    """`forced` is the share of flips that do not wait."""
    random, session = run.random("flips"), run.session()

    def flip() -> None:
        time.sleep(random.uniform(0, 2 * pause))
        table, engine, force = random.choice(tables), random.choice("ab"), " FORCE" * (random.random() < forced)
        if session.connect():
            session.ask("flip", f"ALTER TABLE {table} SET ENGINE {engine}{force}", table=table, engine=engine)

    return flip
