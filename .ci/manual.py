"""Checks the manual. `links` needs no build; `tutorial` needs its programs on the PATH."""

import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TUTORIAL = ROOT / "docs/tutorial.md"
BUILT = {".git", "target", "node_modules", "dist", ".venv", "venv"}
FENCE = re.compile(r"^```(\w*)\n(.*?)^```$", re.M | re.S)
COMMAND = re.compile(r"^\$ ([^\n]*<<'END'\n.*?^END$|[^\n]*)\n", re.M | re.S)
EXITED = "exited-with-"
# These change nothing, and are repeated until a busy machine has settled.
QUESTIONS = {"forkwood status", "forkwood tip"}


def files(directory: Path) -> Iterator[Path]:
    for path in sorted(directory.iterdir()):
        if path.is_file():
            yield path
        elif path.name not in BUILT and not path.is_symlink():
            yield from files(path)


def prose(page: Path) -> str:
    return FENCE.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    """Those that GitHub makes of the headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(link: str, source: Path, directory: Path) -> bool:
    name, _, anchor = link.partition("#")
    target = directory / name if name else source
    return target.exists() and (not anchor or anchor in anchors(target))


def broken_links() -> Iterator[str]:
    """Links in Markdown, and the pages that comments and messages name."""
    for path in files(ROOT):
        if path.suffix == ".md":
            text = re.sub(r"`[^`\n]*`", "", prose(path))
            links, directory = re.findall(r"\]\((?!https?:)([^)\s]+)\)", text), path.parent
        else:
            text = path.read_text(errors="ignore")
            links, directory = re.findall(r"\bdocs/[\w/-]+\.md(?:#[\w-]+)?", text), ROOT
        for link in links:
            if not leads_somewhere(link, path, directory):
                yield f"{path.relative_to(ROOT)}: {link} leads nowhere"


def blocks(language: str) -> list[str]:
    return [code for name, code in FENCE.findall(TUTORIAL.read_text()) if name == language]


def without_spaces(text: str) -> str:
    return "".join(text.split())


def stale_excerpts() -> Iterator[str]:
    examples = (ROOT / "crates/client/examples").rglob("*.rs")
    source = without_spaces("".join(example.read_text() for example in examples))
    for code in blocks("rust"):
        if without_spaces(code) not in source:
            yield f"No example has this code of the tutorial:\n{code}"


def run(shell: subprocess.Popen[str], command: str) -> tuple[bool, str]:
    """Gives whether the command succeeded, and all that it printed."""
    assert shell.stdin and shell.stdout
    print(f"{{ {command}\n}} </dev/null 2>&1; echo {EXITED}$?", file=shell.stdin, flush=True)
    output = ""
    for line in shell.stdout:
        text, exited, status = line.partition(EXITED)
        output += text
        if exited:
            return status == "0\n", output
    return False, output


def mismatch(shell: subprocess.Popen[str], command: str, shown: str) -> str | None:
    """In `shown`, `...` stands for any text, and spacing does not count."""
    pattern = ".*".join(re.escape(without_spaces(part)) for part in shown.split("..."))
    deadline = time.monotonic() + (120 if command in QUESTIONS else 0)
    while True:
        succeeded, output = run(shell, command)
        if succeeded and re.fullmatch(pattern, without_spaces(output)):
            return None
        if time.monotonic() >= deadline:
            return f"$ {command}\nThe tutorial shows:\n{shown}It printed:\n{output}"
        time.sleep(0.5)


def wrong_outputs() -> Iterator[str]:
    """Runs the tutorial's commands in one shell."""
    _, *parts = COMMAND.split("".join(blocks("console")))
    assert parts, "the tutorial has no commands"
    pipe = subprocess.PIPE
    with (
        tempfile.TemporaryDirectory() as scratch,
        subprocess.Popen(["bash"], cwd=scratch, stdin=pipe, stdout=pipe, text=True) as shell,
    ):
        run(shell, "trap 'forkwood cluster down --dir c' EXIT")
        for command, shown in zip(parts[::2], parts[1::2], strict=True):
            print("$", command.partition("\n")[0], flush=True)
            if fault := mismatch(shell, command, shown):
                yield fault
                return


def main() -> None:
    checks = {"links": [broken_links], "tutorial": [stale_excerpts, wrong_outputs]}
    if len(sys.argv) != 2 or sys.argv[1] not in checks:
        sys.exit(f"usage: manual.py {' | '.join(checks)}")
    if faults := [fault for check in checks[sys.argv[1]] for fault in check()]:
        sys.exit("\n".join(faults))


if __name__ == "__main__":
    main()
