"""The guide's worked examples run as they are printed, and the documents' links lead somewhere."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import PATIENCE_SECONDS, ROOT

BLOCK = re.compile(r"^```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\(([^()\s]+)\)")
NEXT_STEP = "=== next step ==="


def steps(page):
    """Each block of commands, with the lines that the page shows of its output."""
    found = []
    for language, text in BLOCK.findall(page.read_text()):
        if language == "sh":
            found.append((re.sub(r"# exits with (\d).*", r"|| [ $? = \1 ]", text), []))
        elif language == "text":
            found[-1][1].extend(text.splitlines())
    return found


def run_in_one_shell(commands, folder):
    for name in "scripts", "examples":
        (folder / name).symlink_to(ROOT / name)
    (folder / "gridwise").symlink_to(Path(os.environ["GRIDWISE_BINARY"]).resolve())
    script = f'PATH="$PWD:$PATH"\nexport GRIDWISE_THREADS=2\n{f"echo {NEXT_STEP}{os.linesep}".join(commands)}'
    with (log := folder / "output").open("w") as output:
        shell = subprocess.Popen(["bash", "-ec", script], cwd=folder, stdout=output, stderr=output, start_new_session=True)
    try:
        assert shell.wait(3 * PATIENCE_SECONDS) == 0, log.read_text()
    finally:
        with suppress(ProcessLookupError):  # An example that failed may have left its fleet running.
            os.killpg(shell.pid, signal.SIGKILL)
    return log.read_text().split(NEXT_STEP)


@pytest.mark.parametrize("example", ["town", "backbone", "country", "bid"])
def test_a_worked_example_prints_what_its_page_shows(example, tmp_path):
    commands, shown = zip(*steps(ROOT / f"docs/guide/{example}.md"), strict=True)
    assert any(shown)
    for lines, output in zip(shown, run_in_one_shell(commands, tmp_path), strict=True):
        for line in lines:
            pattern = ".*".join(map(re.escape, line.split("…")))
            assert re.search(f"^{pattern}$", output, re.MULTILINE), f"no line `{line}` in:\n{output}"


def prose(page):
    return BLOCK.sub("", page.read_text())


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_of_the_manual_leads_to_a_file_and_a_heading():
    broken = []
    folders = "*.md", "docs/**/*.md", "crates/**/*.md", "deploy/**/*.md", "tests/*.md"
    for page in sorted(page for pattern in folders for page in ROOT.glob(pattern)):
        for link in LINK.findall(prose(page)):
            if "://" in link:
                continue
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {link}")
    assert not broken
