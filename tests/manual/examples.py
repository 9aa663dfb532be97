"""Runs the examples of one page of the manual, in the current folder and in their order.

Every `sh`, `python` and `r` block must succeed, and a `text` block is what the block before it must print.
A `bash` block installs something, and is left to run.sh.
"""

import re
import subprocess
import sys
from pathlib import Path

INTERPRETERS = {"sh": ["bash", "-euo", "pipefail"], "python": [sys.executable], "r": ["Rscript"]}


def lines(text):
    return [line.rstrip() for line in text.splitlines()]


page = Path(sys.argv[1])
script = Path("example")
printed = ""
compared = 0
for language, block in re.findall(r"^```(\w*)\n(.*?)^```$", page.read_text(), re.MULTILINE | re.DOTALL):
    if language == "text":
        assert lines(printed) == lines(block), f"{page} shows\n{block}\nbut the example printed\n{printed}"
        compared += 1
    elif language != "bash":
        script.write_text(block)
        done = subprocess.run([*INTERPRETERS[language], script], stdout=subprocess.PIPE, text=True, check=False)
        assert done.returncode == 0, f"this example of {page} failed:\n{block}\n{done.stdout}"
        printed = done.stdout
assert compared > 0, f"{page} shows no output"
print(f"ok: {page.name}, with {compared} outputs")
