"""Workers that live only for a while, as spot machines do."""

import random
import signal
import threading

from bucket import Figures
from machine import Machine


class SpotLives:
    """Ends this machine's worker again and again, and starts a fresh one as soon as the last has gone.

    Lives are exponential, so a worker is as likely to end in one second as in any other, however long the run is.
    """

    def __init__(self, machine: Machine, mean_s: float, with_notice: bool, seed: int) -> None:
        self._machine = machine
        self._mean_s = mean_s
        self._how = signal.SIGTERM if with_notice else signal.SIGKILL
        self._dice = random.Random(f"{seed} {machine.workers.index(machine.me)}")
        self._replaced = 0
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._replace, daemon=True)

    def begin(self) -> None:
        self._thread.start()

    def end(self) -> Figures:
        self._over.set()
        self._thread.join()
        return {"replaced": self._replaced}

    def _replace(self) -> None:
        while not self._over.wait(self._dice.expovariate(1 / self._mean_s)):
            self._machine.replace_worker(self._how)
            self._replaced += 1
