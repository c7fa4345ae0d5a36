"""Checks the relative links of all Markdown files, the journal paths in source files, and the journal's index."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCE_SUFFIXES = {".rs", ".py", ".toml", ".js"}


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(path: Path) -> Iterator[tuple[Path, str]]:
    """Yields the target and the anchor of each link."""
    if path.suffix == ".md":
        for target, anchor in re.findall(r"\]\(([^)#:\s]*)(?:#([^)]*))?\)", re.sub(r"`[^`\n]*`", "", read_prose(path))):
            yield (path.parent / target if target else path), anchor
    elif path.suffix in SOURCE_SUFFIXES:
        yield from ((Path(target), "") for target in re.findall(r"journal/[\w./-]+\.md", path.read_text()))


def list_errors(paths: list[Path]) -> Iterator[str]:
    for path in paths:
        for target, anchor in list_links(path):
            if not target.exists():
                yield f"{path}: {target} does not exist"
            elif anchor and anchor not in list_anchors(target):
                yield f"{path}: {target} has no heading #{anchor}"
    index_path = Path("journal/README.md")
    indexed_paths = {index_path, *(target for target, _ in list_links(index_path))}
    yield from (f"{index_path} lacks {path}" for path in sorted(set(index_path.parent.glob("*.md")) - indexed_paths))


def main() -> int:
    names = subprocess.run(["git", "ls-files"], check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    errors = list(list_errors([Path(name) for name in names]))
    print("\n".join(errors) or "all links exist")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
