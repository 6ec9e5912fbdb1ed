"""Runs the programs of the test package shardproof.benchmark."""

from __future__ import annotations

import shutil
from pathlib import Path

from process import run

ROOT = Path(__file__).resolve().parents[2]

# A copy of the classes, so that a build of the tests does not disturb a benchmark that is running.
BUILD = ROOT / "target/benchmark"


def build() -> None:
    """Compiles the programs, unless that has been done. Delete target/benchmark to compile them again."""
    if (BUILD / "java").exists():
        return
    home = run([ROOT / "shardproof", "--java-home"]).output.strip()
    shutil.rmtree(BUILD, ignore_errors=True)
    goals = ["test-compile", "dependency:build-classpath", f"-Dmdep.outputFile={BUILD}/jars"]
    run(["mvn", "-q", "-f", ROOT / "pom.xml", *goals], {"JAVA_HOME": home})
    for classes in ("classes", "test-classes"):
        shutil.copytree(ROOT / "target" / classes, BUILD / "classes", dirs_exist_ok=True)
    (BUILD / "java").symlink_to(f"{home}/bin/java")


def java_command(name: str, *flags: str, package: str = "benchmark") -> list[str]:
    path = f"{BUILD}/classes:{(BUILD / 'jars').read_text()}"
    options = [f"@{ROOT}/src/main/jvm.options", *flags, "-cp", path]
    return [str((BUILD / "java").resolve()), *options, f"shardproof.{package}.{name}"]
