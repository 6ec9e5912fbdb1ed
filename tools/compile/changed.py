"""Compiles the Java files that have changed, and those that use them, into Maven's folders (journal/changed-files.md).

The whole suite does not rely on this, and compiles everything afresh.
"""

import os
import re
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

CLASS_PATH = Path("target/class-path")


@dataclass(frozen=True)
class Tree:
    sources: Path
    classes: Path


TREES = (
    Tree(Path("src/main/java"), Path("target/classes")),
    Tree(Path("src/test/java"), Path("target/test-classes")),
)


def libraries() -> str:
    if not CLASS_PATH.exists() or CLASS_PATH.stat().st_mtime < Path("pom.xml").stat().st_mtime:
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath"
        subprocess.run(["mvn", "--batch-mode", "--quiet", goal, f"-Dmdep.outputFile={CLASS_PATH}"], check=True)
        CLASS_PATH.touch()
    return CLASS_PATH.read_text()


def class_files(tree: Tree) -> dict[str, list[Path]]:
    """By the name of their top-level class, such as shardproof/rules/Judge."""
    found: dict[str, list[Path]] = defaultdict(list)
    for file in tree.classes.rglob("*.class"):
        found[re.split(r"[$.]", file.relative_to(tree.classes).as_posix())[0]].append(file)
    return found


def is_outdated(source: Path, files: list[Path]) -> bool:
    return not source.exists() or source.stat().st_mtime_ns > min(file.stat().st_mtime_ns for file in files)


def classes_named_in(files: list[Path]) -> set[str]:
    return {
        name.decode() for file in files for name in re.findall(rb"shardproof/[a-z0-9/]*[A-Z]\w*", file.read_bytes())
    }


def passes_on(source: Path, names: set[str]) -> bool:
    """Whether a file inherits from one of these classes or copies its constant. Its own users do not name that class."""
    simple = "|".join(name.rpartition("/")[2] for name in names)
    heads = r"\b(?:extends|implements)\b[^{;(]*|\b(?:int|long|double|boolean|char|String) [A-Z_0-9]+ =[^;(]*"
    return re.search(rf"(?:{heads})\b(?:{simple})\b", source.read_text(encoding="utf-8")) is not None


def delete_outdated_classes() -> None:
    """Deleting comes first, so that a run after a failed one still knows what to compile."""
    compiled = [(tree, name, files) for tree in TREES for name, files in class_files(tree).items()]
    changed = {name for tree, name, files in compiled if is_outdated(tree.sources / f"{name}.java", files)}
    if not changed:
        return
    uses = {name: classes_named_in(files) for _, name, files in compiled}
    while more := {
        name
        for tree, name, _ in compiled
        if name not in changed and (used := uses[name] & changed) and passes_on(tree.sources / f"{name}.java", used)
    }:
        changed |= more
    for _, name, files in compiled:
        if name in changed or uses[name] & changed:
            for file in files:
                file.unlink()


def compile_missing(tree: Tree, class_path: str) -> int:
    missing = [
        str(source)
        for source in tree.sources.rglob("*.java")
        if not (tree.classes / source.relative_to(tree.sources)).with_suffix(".class").exists()
    ]
    if not missing:
        return 0
    javac = Path(os.environ["JAVA_HOME"], "bin/javac")
    jvm = ["-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC"]
    options = ["-g", "-proc:none", "-implicit:none", "-Xpkginfo:always", "-encoding", "UTF-8"]
    vectors = ["--add-modules=jdk.incubator.vector", "-Xlint:-incubating"]
    places = ["-d", str(tree.classes), "-cp", class_path]
    return subprocess.run([javac, *jvm, *options, *vectors, *places, *missing], check=False).returncode


def main() -> int:
    class_path = libraries()
    delete_outdated_classes()
    for tree in TREES:
        class_path = f"{tree.classes}{os.pathsep}{class_path}"
        if status := compile_missing(tree, class_path):
            return status
    return 0


if __name__ == "__main__":
    sys.exit(main())
