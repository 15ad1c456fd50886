"""The README's example does what it says."""

import re
import subprocess
from pathlib import Path

README = Path(__file__).parents[2] / "README.md"


def test_the_example_prints_what_the_readme_shows(cluster):
    _, example, output = re.findall(r"```\w+\n(.*?)```", README.read_text(), re.DOTALL)
    script = example.replace("/tmp/demo", str(cluster.folder))
    ran = subprocess.run(["bash", "-e", "-c", script], capture_output=True, text=True, check=True)
    assert (ran.stdout, ran.stderr) == (output, "")
