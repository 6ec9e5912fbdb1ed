"""What a node gets from its machine, in a form that can be harmed without harming this machine."""

import errno
import os
import random
import struct
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

DISK_BYTES = 400 << 20
FILLER = "filler"
HUNG_S = 1_000_000
# The delay of a disk that has no space left.
FULL = -1


@contextmanager
def small_disk(folder: Path) -> Iterator[None]:
    folder.mkdir()
    options = f"size={DISK_BYTES},mode=0700"
    if subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", folder], check=False).returncode:
        sys.exit("the faults that fill a disk need the right to mount a tmpfs")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


@contextmanager
def filled(folder: Path) -> Iterator[None]:
    """Takes every free byte of a small disk, and also what is freed meanwhile."""
    assert folder.is_mount(), folder
    done = threading.Event()
    with (folder / FILLER).open("wb") as filler:
        (folder / FILLER).unlink()

        def take_rest() -> None:
            disk = os.statvfs(folder)
            try:
                if disk.f_bavail:
                    os.posix_fallocate(
                        filler.fileno(), os.fstat(filler.fileno()).st_size, disk.f_bavail * disk.f_frsize
                    )
            except OSError as failure:
                if failure.errno != errno.ENOSPC:
                    raise

        def keep_full() -> None:
            while not done.wait(0.002):
                take_rest()

        take_rest()
        thread = threading.Thread(target=keep_full, daemon=True)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()


def flip_byte(path: Path, dice: random.Random) -> None:
    with suppress(FileNotFoundError), path.open("r+b") as file:
        # A log's segment ends in zeros that hold nothing.
        if content := file.read().rstrip(b"\0"):
            position = dice.randrange(len(content))
            file.seek(position)
            file.write(bytes([content[position] ^ 1 << dice.randrange(8)]))


class Throttle:
    """The speed at which one process writes below a folder, by slow_disk.c."""

    def __init__(self, file: Path, folder: Path) -> None:
        self.library = file.with_name("slow_disk.so")
        if not self.library.exists():
            source = Path(__file__).with_name("slow_disk.c")
            subprocess.run(["cc", "-shared", "-fPIC", "-Wall", "-Werror", "-o", self.library, source], check=True)
        self._file = file
        self.environment = {"SLOW_DISK_FOLDER": f"{folder}/", "SLOW_DISK_DELAY_FILE": str(file)}
        file.write_bytes(bytes(8))

    def set(self, delay_s: float) -> None:
        # In place, since the process has the file mapped.
        with self._file.open("r+b") as file:
            file.write(struct.pack("i", round(delay_s * 1000)))

    def hindered(self) -> bool:
        return any(self._file.read_bytes()[4:])


class Clock:
    """One process's time of day, by libfaketime. Its monotonic clock goes on, as when an administrator sets the time."""

    def __init__(self, file: Path) -> None:
        library = next(Path("/usr").glob("lib*/**/faketime/libfaketimeMT.so.1"), None)
        if not library:
            sys.exit("the faults that set a clock need libfaketime")
        self.library = library
        self._file = file
        self.environment = {
            "FAKETIME_TIMESTAMP_FILE": str(file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            # With this on, the JVM's timed waits return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        self.set(0)

    def set(self, offset_s: int) -> None:
        draft = self._file.with_suffix(".draft")
        draft.write_text(f"{offset_s:+}\n")
        draft.replace(self._file)

    def forget(self, pid: int) -> None:
        """Removes the shared memory that libfaketime leaves behind in a killed process."""
        for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
            Path("/dev/shm", name).unlink(missing_ok=True)
