"""Running the shell commands of a page of the manual, as they are written."""

import os
import re
from pathlib import Path

from .processes import ROOT, run


class ManualPage:
    def __init__(self, page: str, build: Path, folder: Path, **variables: str):
        text = (ROOT / "docs" / page).read_text()
        self.steps: list[str] = re.findall(r"```sh\n(.*?)```", text, re.S)
        self.functions: list[str] = re.findall(r"^\w+\(\) \{$.*?^\}$", text, re.S | re.M)
        self.environment = {**os.environ, **variables,
                            "PATH": f"{build.absolute()}:{os.environ['PATH']}"}
        self.folder = folder

    def run(self, step: str) -> str:
        """A step can call the functions that any other defines."""
        return run(["bash", "-ec", "\n".join([*self.functions, step])], cwd=self.folder,
                   env=self.environment, timeout=300)
