"""The programs of release 0.8.0, which `scripts/test processes` builds from the git history."""

import pytest
from harness import ROOT

LAST = ROOT / "build" / "last" / "bin" / "roamtree"
LAST_BENCH = LAST.with_name("roamtree-bench")
LAST_LEVEL = 7

needs_last_release = pytest.mark.skipif(
    not LAST.exists(), reason=f"{LAST} is missing; `scripts/test processes` builds it")
