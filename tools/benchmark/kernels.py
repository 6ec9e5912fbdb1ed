"""Shows whether the JVM still compiles each vector kernel, at each width of vector, and exits with 1 if it does not.

Any arguments are a command of shardproof, which the same JVM runs first. {state} in one stands for a new folder.
"""

from __future__ import annotations

import platform
import subprocess
import sys
import tempfile

import jvm

# 128 bits are what most ARM processors have.
WIDTHS = [[], ["-XX:MaxVectorSize=16"]]
if platform.machine() == "x86_64":
    WIDTHS += [["-XX:UseAVX=2"], ["-XX:UseAVX=0"]]


def main() -> None:
    jvm.build()
    failed = False
    for flags in WIDTHS:
        print(*flags or ["The processor's own width"], flush=True)
        with tempfile.TemporaryDirectory() as state:
            command = [each.replace("{state}", state) for each in sys.argv[1:]]
            failed |= subprocess.run([*jvm.java_command("Kernels", *flags), *command], check=False).returncode != 0
    sys.exit(failed)


if __name__ == "__main__":
    main()
