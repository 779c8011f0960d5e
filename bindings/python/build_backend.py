"""What pip calls to build the package from the repository (PEP 517). CMake does the work."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path


class UnsupportedOperation(Exception):
    """Tells an installer to build the wheel straight from the repository."""


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    raise UnsupportedOperation("roamtree has no source distribution; build a wheel")


def build_wheel(wheel_directory: str, config_settings: object = None,
                metadata_directory: str | None = None) -> str:
    jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL") or str(len(os.sched_getaffinity(0)))
    with tempfile.TemporaryDirectory() as build:
        subprocess.run(["cmake", "-S", ".", "-B", build, "-DROAMTREE_CLIENT_ONLY=ON",
                        f"-DPython3_EXECUTABLE={sys.executable}",
                        "-DCMAKE_REQUIRE_FIND_PACKAGE_Python3=ON"], check=True)
        subprocess.run(["cmake", "--build", build, "--target", "wheel", "--parallel", jobs], check=True)
        (wheel,) = Path(build, "dist").iterdir()
        shutil.copy(wheel, wheel_directory)
    return wheel.name
